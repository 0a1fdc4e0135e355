# One user could take the room for `ONCE` ids from all others

Found by: the review of release 0.3.0 (by models). It was [left open](once-ids-open-to-every-user.md) then.

**How it showed.** Once any writer had made enough ids, every new id of every user got `OOM`, for good.

**Fix, in part.** From behaviour 5, when the share for new ids is used up, each user may still make a 64th as many as there are: about 80,000 at the defaults. They are counted in a record `reserve:` and the hash of the user's name, among the ids, and come out of the room that known ids have for growing.

**Why the room cannot come back.** An id that has run must be refused at any later time, and any other string must run. After N ids, a node must so tell apart all sets of N strings, which no bounded state does.

| also weighed | why not |
| --- | --- |
| Folding old ids into a filter | It only puts the limit off, and a new id that the filter matches would get `STALESEQ` |
| Letting ids use all free capacity | The writer could then fill the whole cluster for good |
| A quota for each user from the start | It would cut what the one program of most clusters may use |

**What stays.** Clients without a password, or with one user, are all one. There is room for [about ten whole reserves](once-reserves-stop-known-ids.md).

**Tests.** `OnceShares.AUserThatUsesUpTheRoomForIdsLeavesSomeToEachOther`. `test_a_new_once_id_has_room_in_an_emptied_cluster` is still expected to fail.

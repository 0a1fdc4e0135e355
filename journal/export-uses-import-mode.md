# An export keeps its target in import mode

**The problem.** A target expired keys by its own clock, so a write that came late built on nothing. The export forecast the target's time, held such writes back for up to 100 ms, and sent the key again in the same transaction.
That failed for a large key, or when it was far behind: readers then saw a value that never existed. And a [full standby had no room](bugs/full-standby-has-no-room-to-stage.md) for the second copy.

**The fix.** In import mode the write finds its key. The forecast and the hold are deleted. What stays is the check after the fact: a command whose key may have expired first has that key sent again. It now goes by the time up to which the target *may* have expired anything, which in the mode does not move.

**The cut-over was the hard part.** The mode must end when the export does, or the application's keys would never be removed. But the same signal also stops an export that will be resumed, and meanwhile the target drops keys on which the backlog builds.

| option | verdict |
| --- | --- |
| End the mode at SIGINT only | An export that runs as a service is cut over by SIGTERM, and its target would fill in silence |
| Keep the hold for resumed runs | It has the holes that it had |
| Delete each doubtful key in the write's transaction | One expired field would take a whole hash with it |
| **Put back what has expired, before any write** | Chosen. The follower pauses at the bookmark's position, and its expiry index lists the keys. Readers do not see them, since they are overdue. Of a hash, only the overdue fields go |

That costs a walk through the expiry index at each resumption, and sends keys of which most are deleted again at once. It was not timed.

**A killed export** leaves the mode on, which is what makes its next run right. That run cannot know since when the mode has been on, so it takes its own start, and may send a key again needlessly. Readers see no wrong value by that.
The bookmark could hold the time, but it would have to be written before each change of the mode, and a Valkey that restarts loses the mode without asking.

**A run that is stopped as it puts back** also leaves the mode on. At first only a run that had turned the mode on put anything back, so the next one skipped the rest: readers saw `[d]` for the list `[a b c d]`, for 1.7 s with 60,000 lists.
Putting back at every start would mend that, but a full standby would then need room for a second copy of a key that it still has. So the bookmark says that the put-back is owed, from before the mode is turned on until it is done.

**Only one error means that the mode is off.** At first any error to `CLIENT IMPORT-SOURCE ON` did, so a user who lacked that command but had `CONFIG SET` turned the mode on, failed, and left it on.

**An operator who ends the mode** has cut over, so the export exits. A standby refuses its next transaction. Valkey does not, so each transaction is followed by `CLIENT IMPORT-SOURCE ON`, which fails then. A new `run_id` tells a restart from that.

**Redis** has no such mode, and is now a little worse off: a small key that the hold would have mended in the same transaction is wrong until the next repair. Keeping the hold for Redis alone would have kept all its code for a guarantee with holes.

**Tests.** `tests/test_export_expiry.py`, on a standby and on Valkey 9.1.

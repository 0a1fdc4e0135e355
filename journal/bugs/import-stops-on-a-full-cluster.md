# An import that ran out of room did not say what it had left

Found by: the engineer who made imports check for room (a model), by reading; the missing advice by a test on the real system.

An import refuses a source that cannot fit before it changes anything. But it cannot know what other clients will write, nor how much of the cluster's keys `--replace` overwrites. It then stops with status 1 and the cluster's `OOM`, as it should: no other key is touched, and a second run
completes it. The message named only the refused command, though, and not that a large key may be there in part.

Any failure while loading now adds that the import is incomplete, and how to finish it. Waiting for room was rejected, since nothing says that it will come. So was reading the size of each key that `--replace` would overwrite, which doubles the requests and still leaves the other clients.

Test: `test_an_import_that_others_leave_no_room_says_so_and_can_be_finished` in `tests/test_import_limits.py`. It costs nothing.

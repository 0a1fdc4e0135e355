# `--skip` ran writes that an older release had refused

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: the engineer who added notices, and a reviewer (models), on the real system and by reading.

## How it showed

A log of 0.3.0 or before has no [notices](skip-changes-which-writes-find-room.md). So `--skip` guessed whether a write could have got `OOM` or `NOSCRIPT`, and in three cases ran one and claimed success:

- `COPY`s or scripts had filled the cluster. Nodes took a request to store about its own length.
- Old nodes had skipped an `EVAL`, so a call of its script was refused and sent again. Upgraded nodes that replayed that ran both.
- A restore's log ended before any audit had proved that the nodes ran the operation. It rehearsed without it, met no refusal, and exited with 0.

## Why no replay can be exact

Take a `SCRIPT FLUSH` and an `EVALSHA` behind it, from a process that joined after the flush. If that process ran the flush, the call was refused. If it had `--skip`, the call was acknowledged. The two logs are the same bytes, since old releases do not announce a skip.
For a process that joined before, only running the operation tells what it refused. But the same log is left by an operation that crashes or hangs whatever runs it, and that is what `--skip` is for. A restore does run it once the log proves that a node survived it.

Rejected: to run it in a child process anyway. That needs a time limit that tells a hang from a slow disk, and leaves the first case. And to stop a node once its replay comes near the capacity: a checkpoint is past the operation by then, and the skipped write may be what took the room.

## The fix

Nodes and restores ask one question before the operation: *could* an old node's later request have been refused? `Scarcity` answers from a bound. A command that stores only its arguments counts twice their length, and any other that adds data, or a script, as much as the
work limit allows. The share of `ONCE` ids is checked alike. A call by hash is in doubt behind anything that loads or flushes a script. So is any change to functions, any call behind one, and any blocking pop.

If it could, nodes exit with nothing changed, and name the two ways on: a restore, or one node of the old release with the same `--skip`. A restore finishes, says what is in doubt, and exits with 1. A backup made 10 s later makes it exact.

Tests: the last four of `tests/test_skipping_and_room.py`.

## Cost

Upgraded nodes refuse more skips in an old log, most of which would have been right: a few dozen scripts behind the operation are enough. A restore exits with 1 in more cases where its result is exact, and says when it is.

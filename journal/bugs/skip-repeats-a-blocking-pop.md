# `--skip` applied one blocking pop twice

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: a tester of the fixes to `--skip` (a model), on the real system.

A queue was deleted by mistake. A worker then waited in `BLMOVE` ten times, and got ten new jobs. With the `DEL` skipped, twenty were moved. With `BLPOP` the other ten would have been gone, unseen.

A pop that waits is in the log once for each try. Nothing named the tries that had found nothing, so a replay ran them, and there they found the old jobs.

Such a try now gets a [notice](skip-changes-which-writes-find-room.md), and has no effect in a replay. No reply waits for it: the client is told nothing yet, and the next try follows the notice from the same node. Telling a failed try by the one after it needs no notice, and was rejected, since an idle
worker's waits that time out have none, and would each have taken a job. In an old log a restore finds those tries by its rehearsal, and nodes [refuse](old-log-hides-its-refusals.md).

Test: `Story.ATryOfAPopThatHadToWaitTakesNothingInAReplay`.

The cost is some 20 bytes of log for each such try. A consumer that only such a try of `XREADGROUP` had made is missing after a node's replay. A restore [makes it](skip-takes-from-a-key-that-was-empty.md#siblings), unless the try was under `ONCE`.

A pop that did not wait, such as `LPOP` or the last try under `ONCE`, is applied once to other data like any write, and may now take an element. The manual says so. To prevent that, every write that found nothing to do would need a notice before its reply.

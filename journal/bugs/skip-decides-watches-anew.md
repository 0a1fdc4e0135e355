# `--skip` lost or doubled transactions that watched other keys

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: a tester of the operator's tools (a model), on the real system.

**How it showed.** Skip a large `DEL` or a `FLUSHDB`, while clients watch missing keys that it never touched. Of 50 acknowledged sign-ups none was left, or 50 increments counted 100.

**Cause.** Whether a missing key has changed is told by a filter that all keys share. The skip changes what is in it, and the replay asked it anew. So an `EXEC` that had been aborted ran beside its retry, or one that had run was aborted.

**Fix.** A restore [knows each verdict](restore-skip-guesses-fates.md). For nodes, from behaviour 3, the verdict goes into a [notice](skip-changes-which-writes-find-room.md) before the reply: always if a watch failed, and if they held, when the filter was asked.
A notice for failures alone was rejected. A transaction without one would then have to run unchecked, and so would those that nobody answered before a crash, even two that conflict.

**Tests.** `Story.AWatchOfAMissingKeyThatFailedFailsInAReplay` and `Story.AndOneThatHeldHolds`.

**Cost.** Those transactions, and the replies behind them, take one more round of the log and some 30 bytes of it. If the log fails in between, or stalls for 400 ms while over 1 MB of such replies waits, the reply is `INDOUBT`. A node's `--skip` in a log from before behaviour 3 still decides watches anew.

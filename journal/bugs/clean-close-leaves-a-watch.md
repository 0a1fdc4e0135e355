# A clean close left its finished watch behind

Found by: a tester of the clients (a model), before the release. A client made a check-and-set and closed in good order. The same commands, sent within 100 ms to another node, got `INDOUBT`, and went on getting it.

**Cause.** A node [waits for a reset behind a close](watches-end-on-evidence.md). If it was asked about that address meanwhile, it saw a socket whose peer had finished, and took that for a break. The simulator missed it, because its sockets forgot a close once they had reported it.

**Fix.** The answer waits until those closes have proved clean or not. To answer at once that the watch is whole would let a resend run twice. Only closes under way when the question came count, or an address with many short connections would never get an answer. The simulator's sockets remember a close, as Linux's do.

**Test.** `WatchLeftBehind.IsNotOneThatIsAskedAboutDuringItsCleanClose`, and `ByAResetThatFollowsACloseWhichItsResendHasAlreadyMet` for the other side.

**Cost.** A contested transaction bounces for up to 100 ms more while such a connection of its address is closing.

## What a clean close cannot show

A proxy can take the reply to `EXEC`, drop it, and close in good order. The node then sees the same bytes, and the same close, as from a client that has read its reply and left.
That client's next transaction must run, so the resent one runs too. A probe gets a reset in both cases. An engineer (a model) made this argument, and another checked it by reading. The only cure is `ONCE`.

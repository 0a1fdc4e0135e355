# A pipelined read saw writes that were sent after it

Found by: a tester of reads among writes (a model).

**How it showed.** One connection streamed transactions and reads, with a script of 2 ms now and then. There was no fault. The `GET` behind increment 50 answered 73, and a later one answered less again: 672 wrong of 42,822. 0.4.0 was right.

**Cause.** A connection on a client thread gets a snapshot with the *announcement* of each write that follows reads. When a write bounces, those behind it are void, but apply announces them all the same. The relay kept the
highest number that it had announced, and took that for proof that all lower ones needed no more. So when they really ran, the reads between them got no snapshot, and were run on the latest state.

The connection should not have been on a thread at all. `Stay` guessed from counts of commands that all which had needed the loop had been answered. `MULTI`, queued commands and `PING` count as commands, and are never unanswered.

**Fix.** Three, of which each would have hidden the case:

- Every attempt of a write is announced. The relay skips only the very attempt that it has announced ahead of time.
- `Stay` goes by places among the unanswered requests, and not by counts.
- When a write has run, the reads ahead of it note its version. A rerun that has seen that version is thrown away, and the read gets `INDOUBT`. That check is in release builds, and does not depend on why a snapshot is missing.

Resetting the counter when a connection comes back to the loop also mends the case, but keeps the guess.

**Tests.** `Threads.ReadsKeepTheirPlacesAmongWritesThatWereVoidAndAreSentAgain`, `Threads.AReadThatHasMissedItsSnapshotIsInDoubtAndNeverSeesALaterWrite` and
`Threads.AConnectionStaysOnTheLoopWhileARequestThatNeededItIsUnanswered`. The simulator's multiplexing clients now also send transactions, commands that the connection answers itself, and scripts that bounce.
The new check hid the planted bug `announced-a-round-early` from the simulator, so that bug now turns the check off too.

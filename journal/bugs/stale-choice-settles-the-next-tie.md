# A spare copy of a chosen directory settled the next tie

Found by: a tester of disks (a model), once, on real processes.

**How it showed.** An operator chose a copy after a tie, and one copy of that directory, with its file `chosen`, was not started. After a second tie it was. It logged a choice, and the disputed nodes gave up their copies for it, though nobody had chosen.

**Cause.** A chosen node trusted the log up to its joining, whatever that showed, and the file does not say which tie it is for.

**Fix.** A chosen node that meets another's choice in the log notes where, and [still logs its own](second-choice-is-not-logged.md) once it has caught up. A tie after that place is news to it as to any node: it removes the file and waits for a peer.

**Not taken.** Yielding to the first logged choice: every copy of the directory but one would then fetch all its data again. Naming the tie in the file: the operator would have to find and type a position.

**Left.** A node that is killed between its checkpoint past the first choice and the removal of the file is armed again. Two different copies that are both marked as chosen tie again, as before.

**Cost.** To choose on purpose a directory from before an earlier choice and a further tie, the file has to be made a second time.

**Tests.** `TwoNodes.ASpareCopyOfAChosenDirectoryDoesNotSettleTheNextTie`, seen to fail. `ThreeNodes.CopiesOfAChosenDirectoryServeWithoutAFetchInWhateverOrderTheyStart` holds what must stay.

# A spare copy of a chosen directory settled the next tie

Found by: a tester of disks (a model), once, on real processes.

**How it showed.** An operator chose a copy after a tie, and one copy of that directory, with its file `chosen`, was not started. After a second tie it was. It logged a choice, and the disputed nodes gave up their copies for it, though nobody had chosen.

**Cause.** A chosen node trusted the log up to its joining, whatever that showed, and the file does not say which tie it is for.

**Fix.** A chosen node that meets another's choice in the log notes where, and [still logs its own](second-choice-is-not-logged.md) once it has caught up. A tie after that place is news to it as to any node: it removes the file and waits for a peer.

**Not taken.** Yielding to the first logged choice: every copy of the directory but one would then fetch all its data again. Naming the tie in the file: the operator would have to find and type a position.

**Left.** A node that is killed between its checkpoint past the first choice and the removal of the file is armed again. Two different copies that are both marked as chosen tie again, as before.

**Cost.** To choose on purpose a directory from before an earlier choice and a further tie, the file has to be made a second time.

**Tests.** `TwoNodes.ASpareCopyOfAChosenDirectoryDoesNotSettleTheNextTie`, seen to fail. `ThreeNodes.CopiesOfAChosenDirectoryServeWithoutAFetchInWhateverOrderTheyStart` holds what must stay.

## The file now names its tie

The fix above needed another's choice in the log, ahead of the tie. A file that was never logged, or that came back into a directory later, still settled the next tie. So the option that was not taken has replaced it, and the note of where another's choice lay is gone.

A chosen node trusts the log through the position in the file, where it had trusted it through its joining. That alone misses a directory whose checkpoint is past the later tie, as every disputed one is: it meets no tie. So a node saves the position at which it became disputed, and refuses a lower one.
That is a file of its own, `tie`, since 0.6.0 takes a longer `node` for a newer format. Disputed nodes tie again at each audit. Only the first is saved, so that any position that the node has printed in this dispute will do, though the operator read it before the stop.
A position that the log has not reached is refused, or one large number would settle all ties.

That still missed a node that is killed between a tied audit's checkpoint and the saving of its verdict, with a file that was put there while it ran. It has no `tie`, and its checkpoint is past the audit, so it logged the choice, and the disputed node gave up its copy.
Only the other node knows of that tie, so it decides: the log now has the position too, and a disputed node keeps its copy against a choice from before its dispute. The two then tie again at the next audit, as they would have without the file.
To delete the file before each audit would have left the time from there to the verdict. The position is a signal of its own, since 0.6.0 knows a choice by its exact bytes. That release takes the new signal for one word of strain.

**Tests.** `TwoNodes.AChoiceThatWasNeverLoggedDoesNotSettleALaterTie`, `AChoiceThatDoesNotNameTheTieIsRefusedAndBothCopiesStay`, `AStaleChoiceDoesNotSettleATieWhoseVerdictItsNodeHadNoTimeToSave`, and `test_of_two_nodes_the_right_one_keeps_its_copy_until_it_is_chosen`.

# A node on an earlier directory ignored the operator's choice

Found by: a tester of the tools (a model), on the real system.

**How it showed.** An audit ties, and the operator chooses the copy that the log would not give. A node then starts on a directory from before the tie, or began empty and restarts in
the middle of its replay. It applies the log and serves other data than its peer, until the next audit.

**Cause.** Only a process that had begun with nothing looked for audits that differed, and the choice itself left no trace outside the chosen directory.

**Fix** (`member/choice.cc`).
- A node whose store has no file `node` beside it is the chosen one. It logs that, checkpoints past it, and only then writes the file and serves.
- Any other that meets a choice, or an audit that tied, in what was logged before it joined copies a peer. The tie covers the time before the choice. The choice covers a directory whose
  checkpoint lies between the audit and its last finding, which sees only part of the tie.
- From that operation on the node makes no checkpoint, so any restart meets it again. Nothing new is stored.
- The node that logged the last choice is past all others, so never do all wait for each other.

Three more faults of the earlier rule showed on the way.

| fault | now |
| --- | --- |
| A node that doubted its copy and found no peer in 4 s applied the log past the tie, since it had "sought a copy" already | It is let past only once no other member can have a copy |
| An empty node copied a peer when two findings differed and the third member, itself, was missing. Half the time it took the wrong copy and outvoted the right one, which lost an acknowledged write | An undecided audit counts for nothing, so the log decides it |
| A node that waited for the chosen copy, and whose own files were no longer whole, waited for ever once that copy was lost, though the log had its start. It never asked whether the log was trimmed | It applies the log from its start |

**The fix bred a bug**, found by a tester who tried to break it (a model). A copy of the chosen directory that started after a trim fetched a checkpoint past its own choice, never met that, and never served.
A choice is now logged only by a copy that has caught up, and a fetch ends it (`ThreeNodes.ACopyOfAChosenDirectoryThatHasFallenOffTheLogServes`).

**Not taken.** Noting the wait in `node`: a checkpoint can overtake that write, and it does nothing for an earlier directory. Keeping the last tie in the checkpoint: a change of format, and of no use before behaviour 3.
Having a node with data copy a peer after any outvoting: that gives up a checkpoint on which trimming has counted, for no likely gain.
Heeding a choice while serving: deleting one file by mistake would then take every other node out of service.

**Tests.** In `TwoNodes`: `OneWithACheckpointFromBeforeATieTakesTheChosenCopy` (the former known fault), `SoDoesOneWithTheCheckpointOfTheAuditThatTied`, `OneWithACheckpointFromBeforeATieDoesNotServeBeforeTheChoice`,
`OneThatDoubtsItsCopyDoesNotGoByTheLogPastATie` and `OneWhoseFilesAreNoLongerWholeGoesByTheLogOnceTheChosenCopyIsLost`.
`ThreeNodes.AnEmptyOneDecidesAnAuditByTheLogAndNotByAPeer`.
All of those pass without `end_checkpoints()`, since the copy is closed in the same turn, before a checkpoint can be saved. `TwoNodes.OneThatMeetsTheChoiceOfAnotherBeginsNoCheckpoint` looks as it is closed, and fails without it.

**Cost.** A node that was down while a chosen one started copies a peer even if its data is the same, and waits for one. A chosen node makes one more checkpoint before it serves.
Earlier releases take the logged choice for a node that is falling behind, and ignore the rule.

# One damaged disk destroyed both sound copies

Found by: a tester of the copies (a model), with real processes.

## How it showed

All three nodes were killed. One had lost its file `node` and had a bad block, and it started a second before the others. It logged that its copy was chosen.
The others began to fetch that copy, it met its bad block and hung up, and both saved their halves over their sound checkpoints. No node ever served again.

## Cause

Two mistakes. An operator chose a copy by deleting `node`, so a file that was merely lost gave an order. And a node that distrusted its checkpoint
replaced it by an unfinished one after 16 to 256 MB, on the word of one donor. Only a slow replay asked first whether most others had copies.

## Fix

A choice is now a file `chosen`, and the node reads every table before it accepts one. A store without `node` is doubted, since that file may have said "outvoted".

A whole checkpoint that the cluster may still need stays until the new one is whole, unless a majority of all nodes serves. That covers a doubted copy, one that awaits a
chosen one, and one that an operation has outgrown. A salvage that finds no damage leaves the manifest alone, where it used to mark it as unfinished. And a node no longer
concludes that it is left to itself while a dropped member may have a copy.

| option | verdict |
| --- | --- |
| honour a missing file only after a tie | The tie is recorded in that same file |
| keep the old copy unless the disk has no room for both | A full disk is no evidence that others have copies. The node waits, and says why |
| keep a copy that the log has trimmed past, too | The trim is itself the evidence. With one node down, another could never catch up |
| want a majority also of two nodes | The other one is never a majority, so the wait would not end |

## Tests

`ThreeNodes.OneThatHasLostItsIdentityMakesNoOtherReplaceItsCopy`, `TwoThatDoubtTheirCopiesKeepThemWhileTheyCopyTheThird` and `ADamagedCopyCannotBeChosen`;
`RecoveryTest.ADoubtedCopyMakesRoomOnlyOnceEnoughOthersHaveTheirs`; `CatchUp.ADoubtedCheckpointThatMustStayOutlastsASalvageAndAnInterruption`.

## Cost

A lost `node` file costs a whole copy. While fewer than a majority serve, such a copy does not resume after an interruption, and needs room beside the old one.
A chosen node reads all its data at its start.

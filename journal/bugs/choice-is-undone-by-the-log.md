# A choice was undone when every copy was in doubt

Found by: a tester of copies (a model), on real processes. It is what [an earlier fix](chosen-copy-is-erased-for-the-log.md) had left.

**How it showed.** An operator chose the copy that the log would not give. Later every node doubted its copy, or could not read it. All erased their stores and applied the log from its start, past the choice.

**Cause.** The whole log was taken to be as good as any copy. After a choice it is not.

**Fix.** Before a node erases what may be the last copy, it reads all of the log and looks for a choice. If there is one, it does as with a trimmed log: it waits for a peer, or for its own files to prove intact.
A damaged node also no longer trusts the log past a tie. If its copy is from before that, it meets the tie as a sound node, and [waits for those that have diverged](early-copy-serves-beside-an-unread-one.md).

| option | verdict |
| --- | --- |
| a mark in the checkpoint | It cannot be read when the disk fails its reads, and a choice under 0.5.0 left none |
| a file in the directory | A peer that fetches the copy would not get it |
| always prefer an intact copy to the log | A doubted copy may be wrong, and without a choice the log is right |
| **search the log** | It has its start in this case, so it has every choice. Nothing new is stored |

**Cost.** The log is read twice when all copies are in doubt. If all stay damaged after a choice, the operator has to empty the directories.

**Tests,** seen to fail: `TwoNodes.AChoiceStandsThoughEveryCopyIsInDoubt`, `AChosenCopyInDoubtIsPreferredToAnEarlierOneAndToNone` and `AChosenCopyIsKeptForAsLongAsItCannotBeRead`.

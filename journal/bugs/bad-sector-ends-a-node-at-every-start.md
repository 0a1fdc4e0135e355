# A bad sector in a small file ended a node at every start

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** In a trial of read errors and torn sectors under a node, on the simulated disk. Tables were repaired from a peer either way. But if the
store's manifest or the file `node` could not be read, the node ended with the error, and again at each start.

**Cause.** Only a wrong checksum in those two counted as damage.

**Fix.** A file that opens and cannot be read counts too. Nothing is given up for that until a peer offers a copy or the whole log is there, and if the
error passes and no member has a copy, the node takes its own back.

**Tests.** `ThreeNodes.OneWithASectorThatCannotBeReadOrIsTornRepairsItselfWhateverTheFile`. `AllServeAgainAfterTheirDisksFailedEveryReadForAWhile` and
`OneWhoseDiskFailedForAWhileLosesNothing` cover errors that pass. A failed sync still ends the process, on purpose.

**Cost.** None. Real devices were not tried.

# A node forgot its label or origin after one failed call

Found by: a review, by reading. The test then showed it.

**Cause.** `feed::Origin` ignored a failed write of `label` or `origin` until the next start, and took any failed read for a missing file. The next start then had another label, or no origin. By reading, a move would then [leave a phantom](moves-leave-phantoms.md).

**Fix.** Failed writes are repeated at the node's next tick. Ending the node instead would bring on the very start that lacks the file. A read is [tried again](salvage-deletes-sound-tables.md), and an error that is not the file's fault stops the start. A damaged file still counts as missing.

**Tests.** `ThreeNodes.OneSavesItsLabelAndOriginThoughTheFirstWritesFail` and `OneKeepsItsLabelThoughItCannotReadItAtFirst`.

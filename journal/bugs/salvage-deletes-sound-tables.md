# A salvage deleted sound tables after one failed call

Found by: a review, by reading. The test then showed it.

**Cause.** `store::salvage` took any error in reading the manifest for an empty manifest, and so removed every table. Any error in opening a table, even `EMFILE`, removed that table. A salvage begins only once a peer has offered its data, so a loss also took that peer's.

**Fix.** An error that is not the file's fault ends the salvage, and the node, with nothing deleted. A table is read a second time before it is given up, and `io::read_sealed` tries three times, for all of its callers. The tries do not wait, so a longer spell of `EIO` still counts as damage.

**Cost.** A damaged table is read twice.

**Test.** `ThreeNodes.ASalvageDeletesNothingForAnErrorThatPasses`.

# Any file that could not be opened ended its member at every start

Found by: a review of [the same fault in a table](table-that-cannot-be-opened.md).

**Cause.** `EIO` on opening counted as damage only for a table. It was fatal for a node's manifest and its file `node`, and for a replica's base, ballot and segments.

**Fix.** Each is now repaired as if it had a bad sector. A replica first makes sure that its disk reads something else, so that no log is cut for a passing fault.

**Tests.** `ThreeNodes.SoDoesOneWithAnyOtherFileThatCannotBeOpened` and `Disks.AFileThatCannotBeOpenedIsRepairedFromPeers`.

# One directory was a majority for trimming

Found by: a tester of the log (a model), on the real system.

**How it showed.** With two nodes of three down, the third restarted twice on its directory at new peer addresses. The log trimmed on that disk alone. It was lost, and no node ever served again.

**Cause.** Trimming took the last report of every seat. The two abandoned seats and the live one were three of five, and they had also taken the places of the nodes that were down.

**Fix.** Only starts that have seen each other join count together, and a directory takes no place but its own. See [which disks count](which-disks-count.md) for the options and the cost.

**Test.** `Crew.ADirectoryCountsOnceHoweverManyAddressesItHasHad`, also with directories that do not say where they last served.

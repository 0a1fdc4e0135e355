# A following backup lacked the last writes of nodes that died

Found by: a reading of the manual (by a model), which admitted it. A tester (a model) showed it on the real system.

**How it showed.** All nodes were killed just after 1,000 writes. The backup lacked 16 to 337 of them, though every replica ran and had them.

**Cause.** A reader gets only what no recovery can drop. That was taken to be what a node had reported seeing, and reports come a few times a second.

**Fix.** What every replica has stored counts too, as it does for admitting a node.

**What is left.** With all nodes dead and a replica down as well, the backup waits for one of them. Serving up to the commit position would give it entries that a recovery may still replace.

**Test.** `Story.AReaderGetsTheLastWritesOfNodesThatDiedBeforeTheyCouldReport`.

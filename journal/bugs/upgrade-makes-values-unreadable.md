# An upgrade from 0.2.0 made large values unreadable on small nodes

Found by: a tester of operations (a model), on the real system.

**How it showed.** Nodes of 64 MB under 0.2.0 stored and served values of 6 MB. After the upgrade every read of them got `ERR too much work`, no node had warned, and the behaviour had switched for good.

**Cause.** A node looked for records that are too large for it only if it would lower the limits in force, and under behaviour 1 no limit follows the memory.

**Fix.** Under behaviour 1 every node looks before it serves, if it is small enough to hold such a record. It then ends with "--memory is too little", before it has proposed the upgrade. With more memory it goes on, and 0.2.0 still opens the directory.

**Test.** `tests/test_upgrade_small_nodes.py`.

**Cost.** Until the switch, a node of under about 130 MB reads all its data at each start.

A value could still be written through an old node after the last new one had looked. [Mixed running with 0.2.0 has ended](../upgrades-pass-through-one-release.md), and [reads have a floor](../stored-values-stay-readable.md). The test is now `vetting_test.cc`.

# A volume's snapshot on the same machine passed for the original, and its writes were lost

Found by: a tester (a model) of [the fix](moved-node-waits-for-a-witness.md) that exposed it, on real processes. It was in no release, though by reading 0.5.0 has it for a snapshot that starts at the original's address.

**How it showed.** The only node was cut off, and a replica was down. A node on a snapshot of its volume, on the same machine, was admitted at once and acknowledged a write. Later one replica lost its disk, and a recovery with the original as its witness dropped that write.

**Cause.** Two starts are taken to have held one lock if their directories have the same id. That was a hash of the machine, its boot, the inode and the time of birth, which a snapshot shares. The device was left out since its number can change at a boot.

**Fix.** A node's id includes the device. At first a replica's did too, and a second try by the tester found that a cluster which was upgraded while stopped then took 8 s to serve. A replica's snapshot on the same machine meets the original's memento, so its id is as it was.

**Cost.** A node's first start after an upgrade, or on a volume that was attached again under another number, waits to be admitted, as after a reboot. If a replica is down and no other node runs, that takes `recover`. Comparing devices only for moves would spare that, but leave the snapshot at the original's address, since every release must judge that `Join` alike.

**Test.** `test_members.py::test_with_a_replica_down_a_clone_of_the_only_nodes_volume_waits_on_the_same_machine`. It is skipped where no volume can be mounted.

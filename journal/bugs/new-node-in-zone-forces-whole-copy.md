# A node copied everything because its only neighbour was new

Found by: a tester of copies (a model), as `copies/new-node-in-zone-forces-whole-copy`.

**How it showed.** A node that had missed one key fetched 146 MB of 150.

**Cause.** A donor that began with a whole copy cannot tell what changed before it. The node then started over within its zone, and never asked the others.

**Fix.** It asks for a difference in its own zone and then in all, and only then for a whole copy in that order. A donor that has yet to offer is awaited for about as long as a whole copy would take, which is 16 times as long as before.

**Cost.** When no donor has the difference, two more rounds of offers come before the copy. With hung disks in another zone, a tester (a model) saw that take 3.2 s in place of 0.2. That is [bounded now](hung-donors-delay-a-return.md).

**Test.** `test_a_node_fetches_only_what_it_missed_beside_a_new_neighbour`.

# A node copied everything because its only neighbour was new

Found by: a tester of copies (a model), as `copies/new-node-in-zone-forces-whole-copy`.

**How it showed.** A node that had missed one key fetched 146 MB of 150.

**Cause.** A donor that began with a whole copy cannot tell what changed before it. The node then started over within its zone, and never asked the others.

**Fix.** It asks for a difference in its own zone and then in all, and only then for a whole copy in that order. A donor that has yet to offer is awaited for about as long as a whole copy would take, which is 16 times as long as before.

**Cost.** When no donor has the difference, two more rounds of offers come before the copy. With hung disks in another zone, a tester (a model) saw that take 3.2 s in place of 0.2. That is [bounded now](hung-donors-delay-a-return.md).

**Test.** `test_a_node_fetches_only_what_it_missed_beside_a_new_neighbour`.

**That test first depended on luck.** It allowed 50 MB, and got 0 to 20 as a rule but 55 to 78 now and then: in 2 of 20 runs of 0.6.0 under load, 1 of 20 of 0.7.0, and two runs of the whole suite.
A difference is made of whole runs, and the writes of the absence can set off a merge of the newest few, which then hold much of the fill too (by reading; the runs were not inspected).
Now the donors take a whole copy first, which is one run, and the test allows 5 MB. Ten runs fetched under 1 MB, and 0.5.0 fetched 146. The first story is kept as an open bug, in `open_bugs/test_catching_up.py`.

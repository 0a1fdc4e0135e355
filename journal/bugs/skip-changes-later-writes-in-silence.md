# After a skip, later writes did something else, and the restore exited with 0

Found by: a tester of backups and restores (a model). That a pop may take another element was a known limit.

**How it showed.** A purchase script now met `WRONGTYPE` after it had taken the gold, and gave no sword. Another had told its client that the shop was closed, and now charged for the purchase.
A `BITFIELD ... OVERFLOW FAIL` that had been acknowledged now failed. An `XDELEX ... ACKED` that had said "not deleted" deleted.

**Cause.** The restore looked for known ways to lose an effect: a whole command that fails, an empty pop, and the conditions of a list of commands. Whatever was not on that list passed.

**Fix.** It now compares every write with its first run. Each leaves a hash of its *course*: the calls that had an effect, with their databases and keys, the shape of each reply, and the whole reply of a pop. Whether it ended in an error is compared too.
That needs no knowledge of the command, so a new one is covered. Where a reply tells the client that a part was not done, the replay also leaves that part undone.

| option | verdict |
| --- | --- |
| Compare whole replies | Every `INCR` behind an undone `FLUSHALL` would be named, though to add to the old value is what is wanted |
| Stop a script at the call where it had failed | On other data that may be anywhere in it. Naming it leaves the choice to the operator |

A list of commands remains for one thing: whether a call that wrote nothing has promised a state, as `DEL` has, or has said that it did nothing, as `SETNX` has. The random test holds that list against one of its own, over the whole table.

**Cost.** A restore now exits with 1 in more cases, such as a queue from which workers have since taken jobs. Its scratch file has about 25 bytes for each write.

**Tests.** `ReplayedCommands.*` and `test_a_write_that_the_kept_data_defeats_is_named`.

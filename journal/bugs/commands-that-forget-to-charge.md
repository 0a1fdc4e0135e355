# Commands that took memory or time without being charged

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

Several crashes and hangs had one root: work and memory count only where somebody remembered to charge them. The test that looked for omissions drew 2,000 random commands, on hot data, and
allowed 2 MB and five times the charge, which hid most.

## Counting allocations in one place

| option | outcome |
| --- | --- |
| Charge what the allocator gives an operation | Not built. It depends on buffers kept from earlier operations, on what was cold, on whether the node owes a reply, and on the standard library, so nodes would end a write at different points |
| Stop a write by the real count | One node would finish it and another not |
| An allocator for commands' own containers | Only moves what must be remembered to the choice of container |
| **Hold every command to the real count in a test** | Built |

The real count already makes the cache give way, whoever allocates. `Costs.OfEveryCommandAndOptionAreCloseToWhatIsCharged` goes through the table, so a new command is in it, and fails unless each option of the
syntax line was accepted at least once. Data is large and at first cold. A run's peak may be 256 KB and four times its charge; a cold run gets 4 MB for the cache. Scripts and admin commands are left out.

## What it found

All are charged from behaviour 3.

| command | what was free |
| --- | --- |
| `SORT` with many `GET`s that find nothing | 40 bytes a null: 63 MB at the default limit, for a charge of under 2 MB, and more for a read under a raised one |
| Blocking pops on very many keys; `BITFIELD` with very many steps | 32 bytes a key; 98 a step |
| `WITHCOORD` and `GEOPOS` | Printing two long doubles, at up to 11 times the charge |
| Adding a small element beside a huge one | The page is copied, split and compared, but the huge half is not written, and only writes were charged |

The last showed only as `ZINCRBY` at 4.7 times its charge, under the test's limit. Beside an element of 5 MB, a script that pushes and pops took 0.4 to 1.5 s for a fiftieth of its budget, in a list, set, hash or sorted set. It
is now under a second for the whole, as are 40 other loops around huge elements.

`Cost.*` and three more scripts of `Timed.*` show them. A timed script for coordinates passed without the fix, so that test goes by units. The cost: 6 units a coordinate pair, and 2 for each KB of a huge neighbour.

## What is left

The search is random within each command, and repeats one command at a time. `SORT` showed only beyond the five default seeds, and the huge neighbour would not have failed it.

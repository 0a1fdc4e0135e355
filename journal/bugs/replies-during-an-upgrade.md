# During an upgrade, replies passed their bound, and a read between writes failed

This ended when [upgrades came to pass through 0.4.0](../upgrades-pass-through-one-release.md).

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** While a node of 0.3.0 was a member, 100 scripts that each returned 1 MB all ran, though their client did not read and the spool held 4 MB. And an `LRANGE` between writes got "too much work" if the write ahead
of it had made its list long.

**Cause.** Both [room for replies](write-replies-thrown-away.md) and [logged reads](../reads-between-writes.md) rest on a bounce that older nodes would not make, so both went without it until behaviour 3.

**Fix.** No read is logged before then: the write behind it waits.

For replies there is a bounce that 0.3.0 does make. A request's allowance of units also bounds its bytes, at 8 KB a unit, and its reply to half of those. So a write that may return data gets no larger an allowance than its promised room
covers, and when it has bounced, it waits for room that covers the next.

| option | verdict |
| --- | --- |
| promise each such write the largest reply, 24 MB | 13 scripts or pops under way on a node at the defaults, and one on a small disk |
| bound every write by its allowance | that is 256 KB at the least, also for a `SET` |
| **bound those that may return data by their allowance** | chosen |

**Tests.** In `tests/test_pipelines.py`: `test_no_write_runs_whose_reply_has_no_room` while upgrading, `test_large_pops_go_on_during_an_upgrade_on_the_smallest_disk` and
`test_a_read_between_writes_has_no_work_limit_during_an_upgrade`. `Pipeline.NoReadIsLoggedWhileOlderNodesAreMembers`.

**Cost.** It lasts until the last node is upgraded. Thousands of commands a second from one Python client in pipelines of 1,000, with the disks in memory, on a busy machine; one run each, and none was refused:

| | before | now | now, with `--disk 256mb` |
| --- | --- | --- | --- |
| `SET` | 82 | 90 | 133 |
| `LPOP` | 113 | 128 | 43 |
| a short script | 84 | 65 | 33 |
| a script of 5,000 steps | 15 | 13 | 8 |
| `INCR` and `GET` by turns | 115 | 12 | 7 |

The last row takes a round of the log for each pair, so it is lower still on a real disk. A busy multiplexing client can be refused during an upgrade.

**From 0.2.0.** Behaviour 1 has no allowances, so there the first option is taken: each such write is promised the largest reply. The same tests run beside a node of 0.2.0.

# Rolling upgrades start from the previous release

## The problem

0.6.0 could run beside 0.4.0 and 0.5.0. That took a second way to copy data, a second way to guard watches, special cases in Raft and `recover`, and a question about the dialect or the behaviour at some forty places.
It was still not right. Beside those releases a resent transaction could run unguarded, a script could take a node past its memory, and a replica could wait for ever after `recover`. The old programs cannot be mended.

## Options

| option | why not, or why |
| --- | --- |
| Keep it, with the known issues | Each further release would add its pairs. |
| Raise the dialect, or the wire version | 0.6.0 has to pass, and nothing new needed saying. |
| **Refuse a greeting below dialect 3, and serve only from behaviour 5** | The [two rules of the last such step](upgrades-pass-through-one-release.md), with higher numbers. The first covers every link both ways, and the old program prints the advice. The second covers old nodes behind replicas of 0.6.0. |

Whatever applies an operation keeps every behaviour, for old logs and backups.

## Copying below behaviour 4

Two *new* programs also used 0.4.0's way to copy while behaviour 3 or less was in force, since their stores kept no history then, so that a node could go back to 0.4.0. That happens after a stopped cluster is started with this release.

The first thought was that nothing is needed: a node registers before it has a copy, the others then switch the behaviour, and the usual way works. That holds only if every node comes back. With one gone for good and one far behind, the first holds the behaviour back until it is removed, and
cannot be removed until the second has a copy. So every checkpoint now has a mark, whatever its behaviour, and one way of copying serves always. A mark from before behaviour 5 still names no cluster, so it is trusted within one epoch only.

**Cost.** A node that has applied an old log with this release cannot go back to 0.4.0 or before. It can go to 0.6.0, which is the step that it is told to take. One that the replicas refuse has applied nothing, and can go back.

## What looked removable and was not

- The 8 bytes at the end of a greeting. Without them 0.5.0 says that the port is wrong, and never reads the advice.
- Replicas still tell each other their rebuilds. A stopped directory of 0.4.0 may have lost the trace of an order.
- Rules that begin with a space are still understood, since 0.6.0 logged them under behaviour 3. None is written any more.
- The server's refusal of a command that is newer than the behaviour in force. Behaviour 6 needs it.
- The chart's case for a Secret that an older chart made. It is still part of such a release after the step through 0.6.0.
- The builds of 0.3.0 and 0.4.0. Tests have them write logs with their own faults, and leave stopped directories.

## Tests

`test_outdated_releases.py`. The tests in `test_upgrade.py` and `test_watches_in_upgrade.py` now run beside 0.6.0. The latter had passed from several addresses, since 0.4.0 guarded by slot; the table guards by address.

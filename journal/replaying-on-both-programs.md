# Replaying one log on both programs

## The problem

The order of a write's edits and the units that it is charged are replicated state. A faster way to apply must keep both, or nodes of two releases drift in an upgrade, and a restore differs from its cluster.
`test_formats.py` compared only the fingerprint of a stored backup, which has edits and no charges. An [earlier search](drift-between-releases.md) compared more, with a driver that was linked against each release, and nothing of it was kept.

## Options

| option | why not, or why |
| --- | --- |
| Link a driver against the old release's libraries | It sees each operation, but needs a second build of them and breaks with every change to an interface. It would also pass by the very path that is to change. |
| Store a broad log | Tens of megabytes in the repository, and it cannot be extended once the release is gone. |
| Run both programs in one cluster, and wait for an audit | That is in `test_upgrade.py`. A failure tells nothing of what differs, or where. |
| **Have the old program record a fresh log, and restore it with both** | It needs only the programs. `restore` runs the node's own machine, and writes the whole checkpoint. |

The test decodes both checkpoints, so a failure names the field. It then restores to the end of each stage of the recording, to name the first that differs. A second restore runs in 32 MB, so that records are cold, and a node of the new program then applies the log and is audited. It takes about 25 s.

## What the checkpoint hides

- **Small charges.** The units spent leave out 64 for each request, and one for each 32 of its bytes. So one unit more for `HINCRBY` shows nowhere. The recording sends each kind of command behind an `LPOS` on a long list, in one transaction or script, which uses that up.
- **Bytes.** No checkpoint counts them. The recording lowers the limit to 1 MB and bisects the size of a padding behind a command, so the log has a request on each side of the limit, a byte apart.
  The first try put the padding in front, and caught nothing: the peak came before the command. A lone `SET` is no padding either, since its value is charged only when it is opened again.

## Planted changes

| planted | stored samples | fresh log |
| --- | --- | --- |
| `HINCRBY` is charged one unit more | pass | fails: 300 more units spent after the first stage, which has 300 in transactions |
| A splice of a whole body and the stamp of its header become one edit | fail | fails, in the stage of lone commands |
| `HSET` is charged 8 lasting bytes more, or 8 fewer | not tried | fails, in the stage of work limits |
| `HSET` is charged 8 bytes that its end gives back | pass | **passes** |

## What it does not see

Bytes that a command gives back, and the lasting bytes of any but five commands. The units of heavy writes, which are not summed, unless they decide a bounce. Replies, unless `ONCE` keeps them. The node that replays has no readers beside it, so the path that copies a record for them is left to `test_upgrade.py`.

# `restore --skip` lost or doubled other writes

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The cases `operating/restore-skip-*`. After a mistaken `DEL board`, a script read the board and 1,000 `INCR`s followed on its
connection. Restored without the `DEL`, the counter was missing. After a mistaken `RENAME` it was doubled. And of two `--skip`
flags, only the last counted. All ended with status 0.

## The cause

A write that outruns its allowance [bounces](../admission.md): it and the writes behind it on its connection are void, and their
node logs a fence and sends them again. Whether it bounces depends on the data. With the board back, the script bounced where it had not, no
fence ever came, and the connection's writes were void for good. The other way round, both copies of each write ran.

## The options

| option | |
| --- | --- |
| replay twice, first with the operation, and note the bounces | exact, but `--skip` exists for operations that crash or hang whatever applies them, and the log does not say whether the nodes ran it |
| refuse unless the replay's bounces match the log's fences | safe, but refuses the ordinary use |
| **take the bounces from the fences** | one more reading of the log, and it serves both uses |

## The fix

From the first skipped operation on, a request bounces if a later fence names it, and otherwise runs with no allowance to outrun. A
bounce whose fence never reached the log was never answered either, so running it is as right as not.

A wrong guess: that every fence ends a bounce. A node also logs one before it refuses late writes, and named in it the last operation applied, which
can well be that connection's own, and have run. Such a fence now has bit 63 set, which older nodes take as naming nothing. Whether a write
finds room has [its own fix](skip-changes-which-writes-find-room.md).

A sibling: when the skipped operation had itself bounced, the writes behind it ran twice. And a `--skip` that named nothing in the backup's log, such as
one inside its snapshot, was ignored. It is refused now.

`--skip` adds up when repeated, on `restore` and on a node.

## Tests and cost

`test_skipping_*` and `test_every_skip_counts_and_must_name_an_operation` in `tests/test_backup.py`. Without bit 63, the test with writes refused as late lost 1 and 2 of some 110 in two runs. A restore with `--skip`
reads the log twice.

## A sibling, found in review

`--skip` with a mistyped position could name a fence. The bounce then never ended, and every later write of that connection was void, with status 0. From
behaviour 3 a fence takes effect even if it is skipped. Test: `test_skipping_a_fence_loses_no_write`.

A node's `--skip` had the same fault as the restore's, and [its own fix](node-skip-loses-other-writes.md).

## Logs of 0.3.0

Their fences have no bit 63. At first a fenced request was decided anew there. If it ran, the restore had doubled a write, and said so. If it bounced, all seemed well; but a request that had run, was
named by a fence for late writes, and cost more on the other data was lost in silence. And skipping a fence still voided its connection.

Now such a log is first *rehearsed*: replayed up to its last such fence as the cluster applied it, which shows each request's true fate. The objection to replaying twice was that the operation may
crash or hang. So the rehearsal runs it only if the log proves that a node did: a process that joined before it, and so had no flag for it, has logged a finding or a fence from
beyond it. Otherwise the rehearsal skips it, as the nodes of 0.3.0 did, and says so. That is wrong only if the nodes ran it and all restarted within the 10 s before their next audit; a fenced request that then
runs is still named, with status 1. It costs up to a second replay. The `test_skipping_*` tests run on logs of 0.3.0 too.

## A restore without the flag

If the nodes had skipped an operation and the restore was not told, it ran the operation, decided bounces anew, and ended with 0. It now stops at the nodes' [confirmation](node-skip-loses-other-writes.md#a-copy-that-returns) of an operation
that it was not told to skip. Test: `test_a_restore_does_not_run_what_the_nodes_skipped`.

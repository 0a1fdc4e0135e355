# `restore --skip` lost or doubled other writes

## How it showed

The cases `operating/restore-skip-*`. After a mistaken `DEL board`, a script read the board and 1,000 `INCR`s followed on its
connection. Restored without the `DEL`, the counter was missing. After a mistaken `RENAME` it was doubled. And of two `--skip`
flags, only the last counted. All ended with status 0.

## The cause

A write that outruns its allowance [bounces](admission.md): it and the writes behind it on its connection are void, and their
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
can well be that connection's own, and have run. Such a fence now has bit 63 set, which older nodes take as naming nothing. For a log written before
behaviour 3, a fenced request is decided anew; if it then does not bounce, the restore finishes but exits with 1 and names it. So it does if a write
meets a full cluster, as it may when a `FLUSHALL` is left out.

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

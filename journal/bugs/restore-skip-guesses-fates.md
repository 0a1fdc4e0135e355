# `restore --skip` gave effect to writes that had had none

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: testers of the earlier fixes to `--skip` (models), on the real system. It stood in the known issues.

## How it showed

Delete a queue by mistake while workers poll it, and restore without the `DEL`: each `LPOP` that had found nothing took a job, which no client saw. And a `FUNCTION FLUSH` that had
bounced, and whose node died before its fence, took effect, so the acknowledged calls behind it were lost. Siblings: an `EXEC` that the mistake had aborted ran, beside its client's second try; a command that had got an error succeeded; and the retry of a skipped `ONCE` ran in its place.

## The cause

A replay took every request that no fence or notice names to have run. The log cannot name all that came to nothing, short of a second round for each.

## The fix

The rehearsal, which had served only old logs, now runs for every restore that skips. It applies the log as the cluster did, and notes each request that bounced, was turned down or repeated, and each *dud*: a command that failed, or told its client that it did nothing. The second pass holds requests to that, and
ignores notices. The notes go through a file, since a day of polling is many. Under `ONCE` they hold the reply, so that a retry in the new cluster gets the first one.

"A write that changed nothing stays without effect" was the plan, and is wrong: after a mistaken `FLUSHALL`, a logout's `DEL` finds nothing, and the session would come back. So only *tries* count (`commands/tally.cc`), and scripts with no other write. An idle one runs again, and is undone only if it now does
something, so a restore that skips nothing of consequence equals the cluster. A script that polls and also counts its polls cannot be left out, so its pops are made to find nothing.

The old objection was that the operation may crash or hang whatever runs it, and that a time limit cannot tell a hang from a slow disk. A limit on CPU time can. So the restore runs in a child process, and if that dies at or behind an operation that no node is known to have survived, the parent
begins again the old way. Where the log has the nodes' confirmation of a skip, the rehearsal skips as they did.

A skipped `FUNCTION RESTORE` parsed its payload, which may be what crashed. It no longer looks at it.

## What the fix broke

At first every pop of such a script was emptied. A tester (a model) showed that this lost its other writes: a script that goes by `LLEN` or `ZCARD` raised an error, or looped to the work limit. Now only the very calls that had found nothing are emptied, each once, and a script that then fails
runs again on the data as it is. Test: `test_a_script_that_sees_more_than_its_empty_pop_keeps_its_other_writes`. `XCLAIM`, `XAUTOCLAIM` and `GETEX` count as pops since then.

## What stays

Notices could not be deleted: nodes need them, since they must not run the operation. So a node's `--skip` keeps both faults for the writes that some node answered behind the operation (`KnownFault` in `precedent_test.cc`). It takes a node that survived what killed the others, and was then
rolled back or died before a checkpoint. A cure would be a notice before the reply of every empty pop, which doubles the log and the latency of polling, and [was tried](node-skip-and-empty-pops.md). For the bounce whose only witness died there is none: "the flush bounced, and the call behind it was acknowledged" and "the flush was acknowledged, and the call was refused by a node that died before its notice" leave the same log.

A pop that had taken something takes something again, perhaps another element. Giving it the same one is a merge of two histories, and not a replay.

## Tests and cost

`tests/test_skipping_and_duds.py`. Five fail without the fix, and the last checks that a skip of no consequence leaves the digest as it was. No payload is known to crash, so `Story.ASkippedRestoreDoesNotLookAtItsPayload` uses a damaged one, which must still leave its marks.

A restore of a million writes, half of them empty pops, took 3.5 s in place of 1.3 s. The notes take about 15 bytes of disk for each dud, besides replies under `ONCE`; the second pass reuses the room of the first.

# A node answered nothing for 3 s while it installed a copy

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** On a busy disk, 88 writes got their `LOADING` after 3.1 s, where 2 are promised. The node's log had 3.1 s between `fetched` and
`installed`. In that time the log was trimmed past its tail, so it had to fetch again.

**Cause.** The loop closed the fetch's store and opened it again: it waited for each worker's job, synced the directory twice, removed the spare
files and read every table's index. Nothing said that a node which does not serve must still answer, so the same was true of

- opening the store for a fetch, emptying it, and closing a copy, also to join again;
- writing the files `node` and `origin`, and removing `restored`;
- making and clearing the tail's directory;
- ending a dump, a preload, or a long read on a checkpoint, each of which destroyed a worker in mid-job. These three were on a node that served.

**Fix.** A copy and each fetch are built on a `Gate`, which stands between them and the loop and disk. Once it is shut nothing of theirs is called and
no job or read starts, and when those under way have ended they are destroyed with no wait. The `FileJobs` then does the blocking work on one worker, in
order. Tails, dumps and frozen copies use workers that outlive them. A node says `diverged` only once that mark is on disk.

**A bug that the fix made.** A lone donor, as in another zone, sends its first chunk unasked. If that came before the store was open, the receiver took it to be
out of turn, and on a slow disk never caught up. A review found it: no simulated node took that path. They do at random now, and
`CatchUp.ALoneDonorMayBeginBeforeTheStoreIsOpen` shows it.

**A second.** A node that had to join again while it opened a fetched copy went on with that copy, and did not close its subscribers, who had missed messages. The simulator
found it. Whatever opens a copy now looks for the gap (`ThreeNodes.OneThatJoinsAgainWhileItInstallsACopyClosesItsSubscribers`).

**Tests.** The simulator ends any run in which a node's loop calls the disk, closes a file that has reads under way or no name, or destroys a worker
that has a job (`sim::Loop::forbid_waits`). So every test of whole nodes, and every seed, checks it. Also
`ThreeNodes.OneGoesOnAnsweringWhereverInItsCatchUpItsDiskHangs`.

**Cost.** One more allocation for each cold read, and one more indirect call to read the clock. A copy that is closed keeps its memory until the disk has answered.

**Not taken.** Handing the fetch's open store to the copy: it mends one place of a dozen. Destroying stores on another thread: their alarms and reads belong to the loop.

**Left as it is.** A node opens its store on the loop once, as the process starts, and waits for its workers as it ends.

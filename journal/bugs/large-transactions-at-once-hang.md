# Four large transactions at once hung for 10 s

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Four clients each sent a transaction of 170,000 `SET`s before they read. 0.3.0 closed all four after 10 s. After [the first fix](write-replies-thrown-away.md) nobody was closed, but in 5 runs of 10 they
stood still for 10 s and were then refused or left in doubt.

**Cause.** The open transactions leave each connection a small allowance, and its unread `QUEUED`s must go to the spool before it can take more input. The first fix let it do so if the allowance was at most 32 KB. But the 64 KB that
are already in its socket's buffer are never spooled. With an allowance of about 120 KB, those and its unread input filled it, and it could neither read nor run. Larger values hid it, as the transactions then outgrew the buffers at once.

**Fix.** The bound on the allowance is gone: any jammed connection that is owed a write may gather replies and spool them.

**Test.** `LittleMemory.LetsAClientSendAPipelineBeforeItReads` tries 15 amounts of free memory; 7 hung. On a real node, none of 15 runs stood still for 10 s. Transactions that do not all fit the buffers get `TRYAGAIN`.

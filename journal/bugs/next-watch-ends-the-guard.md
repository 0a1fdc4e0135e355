# A pipelined WATCH ended the guard of an unread nil

Found by: a tester of the clients (a model). ioredis sent a transaction and the next `WATCH` together, stalled past its timeout, and sent both again. The discarded transaction then ran.

**Cause.** Any later `WATCH` passed for proof that the reply had been read.

**Fix.** A watch [ends only on evidence](watches-end-on-evidence.md). A connection can hold several finished ones.

**Test.** `WatchLeftBehind.ByAnUnreadReplyWhateverWasSentBehindIt`.

# The promised union of a million members was too much work

**Found by** a tester of large jobs (a model). `ZUNIONSTORE` of a million `player:N` was refused at the defaults, where `user:N` ran. Our own test had used `pN`.

**Cause.** The gathered members were refunded only after all had been charged again for storing, so each counted twice for a moment.

**Fix.** From behaviour 5 each is refunded as it is handed on, which is [when it is freed](results-held-several-times.md). So are the bytes of its key that a merge drops. A member now needs 48 bytes and its own length, and three more during the merge.

**Test.** `AUnionOfTwoBoards.NeedsUnderAHundredBytesForEachShortMember`, with members as long as a UUID.

# A large reply under `ONCE` was held three times

**Found by** a tester of large jobs (a model). `ONCE id 1 LPOP jobs 49000`, of 1,000 bytes each, took nodes of 256 MB to 291.

**Cause.** Every node wrote the reply in both protocols, in case it would be kept, and its own node copied it once more.

**Fix.** Past 1 MB it will not be kept, so it is then written only in the protocol that its client speaks, and on other nodes not at all. That buffer is moved.
An error can rewind the reply to a size that is kept, which must be the same on all nodes, so the first megabyte stays in both. A replay that reads replies, to tell which commands had an effect, still writes both.

The first fix left 55 MB of 75. A cold run's reply was rewound but not freed, and the next run made its own beside it.

**Tests.** `HeldMemory.IsAboutWhatIsCharged/LpopOnce`, and `Reply.ThatIsTooLongToStoreIsWrittenOnlyForItsHeirUntilItIsRewound`.

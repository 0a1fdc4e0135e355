# A stream group with an empty name was never woken

Found by: a tester of the clients (a model), as a regression from [letting `XREAD` under `ONCE` wait as a group](hidden-push-passes-a-waiter.md).

**Cause.** An attempt without a group was from then on taken for an older node's `XREAD`, and ignored. An empty name looked the same.

**Fix.** Such a group goes by a zero byte in its attempts.

**Test.** `ThreeNodes.AGroupWithoutANameIsServed`.

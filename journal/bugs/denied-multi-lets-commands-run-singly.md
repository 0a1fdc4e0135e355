# Commands behind a denied MULTI ran singly

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Found by reading. A user with `+@write` but not `+multi` got `NOPERM` to `MULTI`, and the writes pipelined behind it ran one by one. Redis does
the same, but our interface says that `MULTI` always succeeds and only `EXEC` is refused.

**Fix.** `MULTI`, and `DISCARD` inside it, are not checked. `EXEC` checks `MULTI` along with the queued commands. It also checks again that the cluster knows each of
them: a script of a user with rules that was queued while the node did not serve could have reached nodes of 0.2.0, which cannot decode it.

**Test.** `Rules.WhatFollowsADeniedMultiNeverRunsSingly`. It cost nothing.

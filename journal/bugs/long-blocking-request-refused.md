# A blocking command of over 32 KB got TRYAGAIN on an idle cluster

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Found while testing the bound on waiters: a `BLPOP` of 4,500 keys was told that the cluster is overloaded.

**Cause.** A connection stops reading while 32 KB wait behind a request in the log, and the request's own bytes count. A blocked connection that cannot read is refused, since it
would not learn that its client has gone. The refusal looked at the pause from before the command had blocked, which was about to end.

**Fix.** It asks whether the connection may read now.

**Test.** `ThreeNodes.ALongRequestCanWaitToo`. It cost nothing.

# STRICT was ignored before the node's own commands

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** `STRICT LOCKSTEP POSITION` and `STRICT CONFIG GET` on a node that had been paused answered from before writes acknowledged elsewhere: the case
`ordering/strict-position`.

**Cause.** The barrier is passed on the way to the backend, and these commands never go there.

**Fix.** Handlers whose reply depends on the applied position are marked, and dispatch passes a barrier before them: `LOCKSTEP POSITION`, `LOCKSTEP DIGEST`, `CONFIG GET`
and `INFO`. A strict connection makes the first three strict too. `INFO` must answer in every state, so only the prefix makes it wait.

**Test.** `Dispatch.WhatShowsTheClustersStateCanBeStrict`.

**Cost.** On a strict connection those three take a round trip to the leader, and are refused while the node does not serve.

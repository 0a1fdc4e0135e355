# A script on a huge board bounced for ever

**Found by** a tester of large jobs (a model). A script with 1,000 `ZADD`s on a buffered sorted set got `TRYAGAIN` without end on an idle cluster, and held up all writes at each try.

**Cause.** Apply only glances at a buffered set's inner pages, for nothing. A preflight opened them, so as to list them, and paid for that. It reached the work limit where apply did not, so its plan ended early, and apply always left it.

**Fix.** A preflight now glances as apply does, and lists each such page once. Both are charged alike.

**Not taken.** Letting a script meet any records once it has left its plan twice. That would end every such loop, but a script could then walk a cold chain in the log, and one client's refusal would become everybody's outage.

**Tests.** `Admitted.AScriptOnAHugeBoardComesToAnEnd` and `Glance.IsListedOnceInAFootprintAndStillCostsNothing`. The tester's case now ends after one bounce.

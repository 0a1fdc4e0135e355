# Idle Celery workers ended when their node was cut off

Found by: a tester of the clients (a model). Five of six died of `INDOUBT`, at a cut of one node and at a pause of two replicas.

**Cause.** Celery polls with `BRPOP ... 1`. A node notices an outage only after about 2 s, so the next poll nearly always went to a log that was gone, and ended in doubt. Only a pop that is waiting gets the close on which workers connect again.

**Fix.** A pop that times out passes a barrier before it answers nil, for up to 2.5 s. In an outage it is thus still waiting when its node notices, and is closed. Its next try is at risk only for one round of the log.

**Not taken.** A first try that can only join the line would leave no such round. But it is a new kind of logged operation, which older nodes could not run.

**Cost.** A timeout comes a round of the log later.

**Tests.** `ThreeNodes.AWorkerThatPollsIsClosedInAnOutageThatItsNodeHasYetToNotice` and `ATimeoutDoesNotWaitLongForALogThatIsOnlySlow`.

# Reruns of reads held up all writes

**Found by** a tester of reads among writes (a model). Pipelines of reads were tried while their key was absent, and a `RENAME` ahead of them made each costly. Other clients' writes got `INDOUBT` for 3 s.

**Cause.** The work that reads may give apply was bounded by what their trials cost. Each point allowed a millisecond or two anew, and 8,192 writes can be in flight.

**Fix.** Reruns that cost over twice their trials come out of one budget for all connections (`RerunBudget`). Past it a read gets a snapshot without being run, as on a client thread.

**Not taken.** A budget for each connection. A thousand connections would add up to the same.

**Cost.** While the budget is spent, other connections' changed reads take snapshots too.

**Test.** `Pipelines.ReadsThatHaveBecomeCostlyAreNotAllRunWhileApplyWaits`. In the tester's case a bystander now waits 0.1 s.

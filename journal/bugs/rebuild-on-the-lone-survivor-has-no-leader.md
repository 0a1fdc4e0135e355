# A rebuild on the lone survivor left no leader

Found by: a tester of operations (a model), on the real system.

**How it showed.** Two replicas of three were gone. `rebuild --yes --log SURVIVOR` rebuilt the log and exited with 1, and `status` advised starting the two lost replicas.

**Cause.** A replica whose disk says that it is alone first hears from all that its own `--log` names. The manual had only the nodes restart with the new list.

**Fix.** The replica refuses that order, changes nothing, and says how to restart it. The manual has the step.

**Test.** `test_a_lone_survivor_that_would_wait_for_the_others_is_not_rebuilt`.

**Not taken.** Letting the order lift the doubt. It would be back at the replica's next start, when nobody is watching.

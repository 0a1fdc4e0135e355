# A scan past a low work limit still made copies drift during an upgrade

This ended when [upgrades came to pass through 0.4.0](../upgrades-pass-through-one-release.md).

Found by: the engineer (a model) who fixed it [for behaviour 3](scan-past-the-limit-drifts.md). It stood in the known issues.

**How it showed.** With a node of 0.3.0 as a member and `work-limit-units` at 5,000, a few seconds of scripts that call `KEYS` left the nodes with different counts of work spent, and then with different data.

**Cause.** Behaviour 2 counts what a scan was charged, cut to its allowance. Past the work limit that charge depends on the cache. The first fix took this for fixed in stone, since the old node must agree.

**Fix.** The allowance is the sender's choice. Under behaviour 2 a new node asks for no more than the work limit, so the cut always hides the difference, on old nodes too. A request that needs more takes a turn, and those are not counted.
A request that is on its way while the limit falls would slip through, so a new node refuses to lower it below 131,072 under behaviour 2.

**What no fix can remove.** What an old node sends. Two nodes of 0.3.0 differ over it with no new node present, so there is nothing for a new one to agree with. New nodes could log a higher limit by themselves. That was rejected: it overrides the operator, lets commands run that
were meant to be refused, and the old node's scans before it still drift. It is in the manual's limits.

**Test.** `test_scans_past_a_low_work_limit_leave_copies_equal_during_an_upgrade` in `tests/test_upgrade.py`, which was the expected failure. It now has the old node set the limit.

**Cost.** Only under behaviour 2 with such a limit: a write that needs between half of it and all, or passes it, waits for a turn. The cluster has about 100 of those a second, so in a tester's pipelines of 300 such scripts, 60 to 75% got `NOTRUN`, where none had.
Any script may scan, so the cut cannot spare them. Raising the limit before the upgrade avoids it.

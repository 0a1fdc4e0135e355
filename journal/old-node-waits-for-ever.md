# A node of 0.4.0 that missed the upgrade waits for ever

Found by: a tester of restores and upgrades (a model). It is only partly fixed.

**Cause.** It refuses a newer behaviour only when it applies the switch, or opens a whole copy. If the log is trimmed past the switch, it asks for a copy in a way that donors no longer answer.

**Done.** `status` names a node that needs a copy and is older than all that serve, and says to upgrade it.

**Rejected,** from reading 0.4.0. It ignores an offer's checkpoint that it cannot decode, so it would stop only after replacing its whole copy. Its dismissals have fixed texts, none of which fits.

**Tests.** `test_status_names_a_node_that_has_missed_the_upgrade_and_the_logs_start`, and the open `test_an_old_node_says_that_it_must_be_upgraded`.

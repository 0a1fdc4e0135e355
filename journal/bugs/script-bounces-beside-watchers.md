# A script in a transaction got TRYAGAIN without end beside many watchers

Found by: a tester of the clients (a model). A hundred connections watched its key and one of their own, on an idle cluster with cold data.

**Cause.** The other watches' keys counted among the 96 records that a script may meet outside its plan. No preflight sees the table, so no plan named them.

**Fix.** From behaviour 5 they count toward no limit on records. A preflight with the table would still miss the watches that begin after it.

**Test.** `test_a_script_runs_beside_a_watch_of_many_keys_when_data_is_cold`.

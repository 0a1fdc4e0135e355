# A restore lost an EVALSHA in a very large transaction

Found by: a tester of backups and restores (a model).

**How it showed.** The skipped `EVAL` had loaded a script, and a transaction of 18 MB called it by its hash. The restore gave that call `NOSCRIPT`, and exited with 1.

**Cause.** The restore reads ahead to see which scripts are called later. It took the parts of a large request for empty places.

**Fix.** It joins them.

**What is left.** A node's `--skip` reads ahead in the same way, and stays as it is. A copy may be saved between two parts, so nodes would join different requests, and could differ. No such request has been answered.

**Test.** `test_a_request_in_parts_finds_the_script_that_the_skipped_command_loaded`.

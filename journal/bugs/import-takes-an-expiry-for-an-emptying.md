# A lagging import lost a key whose deadline had been put off, and claimed success

Found by: an engineer (a model), with random commands on the real system, while checking another fix.

**How it showed.** Keys got deadlines of 30 to 300 ms, and often lost them again, while `import --follow` was paused for about as long. With `--replace` or `--name`, 7 of 19 runs ended with a key missing in the cluster, and exited with 0. Without those flags, none of four did. It came with d5738284, so no release has it.

**Cause.** An import that shares the cluster asks for a key's `TYPE` after each command that may have emptied it, and gives the name up if the key is gone. `PEXPIREAT` counted as such a command. When its deadline had passed on arrival, the key was gone here, but not in the source. The `PERSIST` that followed then met a name that was not the source's, which raises no doubt.

**Fix.** A command that gives a key a deadline is not followed by that question. It empties nothing, and a source sends `DEL` when the key does expire. The key so keeps its mark, and the next write to it has it fetched. None of 25 runs then lost a key.

**Test.** `test_a_deadline_that_arrives_after_it_has_passed_loses_no_key`.

# In cluster mode, FUNCTION LOAD reported success and loaded nothing

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Version 5 of a library was loaded and replaced by 6 through one node. Loading 5 through another then succeeded, and `FCALL` ran 6: the case
`admitted/function-change-is-real`. `FUNCTION RESTORE` did the same.

**Cause.** Libraries in cluster mode send these to every node, so a node forgave "already exists" if the same request had succeeded elsewhere in the last 10 s. It
never looked at what had happened since.

**Fix.** Such a copy now reads `FUNCTION DUMP`, and succeeds only if each library that it brings is stored byte for byte. Forgetting the earlier success at each later
change was rejected: a change in a transaction, under `ONCE` or through an older node carries no note. `DELETE` needs no second look, since "not found" is the state asked for.

**Test.** `test_a_copy_of_a_function_change_succeeds_only_if_its_code_is_stored`.

**Cost.** Each copy reads all libraries once.

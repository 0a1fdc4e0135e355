# A following import kept an old value where the source had an empty hash

Found by: an engineer's random runs (a model), once. A tester of the tools (a model) then repeated it at will.

**How it showed.** Valkey 9.1 makes an empty hash when it copies one whose fields have just expired. That was later copied over a string. The cluster kept the string, and the import exited with 0.

**Cause.** The cluster cannot hold an empty hash, so the import deletes the key. It went on trusting that the key was as on the source, so the later `COPY` had no probe, and did nothing.

**Fix.** Such a key is marked like one that may have expired here. A command that reads it then finds it missing, and the keys that it writes are fetched again.

**Test.** `test_following.py::test_a_copy_of_a_hash_that_deadlines_on_fields_have_emptied`.

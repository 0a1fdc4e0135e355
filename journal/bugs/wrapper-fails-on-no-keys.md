# The Python wrapper raised an error for mget([])

Found by: a tester of the clients (a model). In a pipeline, nothing else ran either.

**Cause.** redis-py marks such a command with the value to give in its place, and the wrapper sent it.

**Fix.** The wrapper gives that value, and sends nothing for it.

**Test.** `test_the_wrapper_answers_a_read_of_no_keys_as_redis_py_does`.

**Cost.** None.

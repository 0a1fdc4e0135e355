# The Python wrapper's pipeline lacked redis-py's attributes

Found by: a tester of clients (a model).

**How it showed.** An RQ worker recorded a job that had succeeded as failed, for want of `explicit_transaction`. With `decode_responses`, a pipeline with `DUMP` raised after its writes had run, and `client()` always did.

**Cause.** `Transaction` did not call its base's constructor, and kept its state under names of its own.

**Fix.** It uses redis-py's. Replies are decoded one by one if any is binary, and `client()` makes another wrapper. A pipeline with `WAIT` or `INFO` is still refused whole, since it is a transaction.

**Tests.** `test_the_wrappers_pipeline_shows_its_state_as_redis_pys_does` and `test_the_wrappers_pipeline_leaves_a_dump_undecoded`.

# An option of ioredis ended the program

Found by: a tester of clients (a model).

**How it showed.** With `enableAutoPipelining`, the Node.js wrapper's first command threw a `TypeError` that nothing could catch.

**Cause.** ioredis's automatic pipelines drop the name of a command that is sent by `callBuffer`, which is how the wrapper sends all.

**Fix.** The wrapper overrides that option, as it does the others that decide how commands are sent. `reconnectOnError` is now among them, since it could resend half of a transaction.

**Test.** `test_the_option_of_automatic_pipelines_does_no_harm`.

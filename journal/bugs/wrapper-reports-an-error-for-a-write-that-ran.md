# The wrappers reported an error for a write that had run

Found by: a tester of clients (a model).

**How it showed.** A node died before its reply, and the next one took no more clients. The Node.js wrapper gave that error to its caller, who takes any error but `GaveUp` for "it did not run".

**Cause.** Every error that is not known to pass was taken for the write's own reply. Some come from the node alone, before `ONCE` is looked at. Both wrappers did the same with a refused login, and with `NOPERM` from a node whose users had changed.

**Fix.** A full node is passed over. After an attempt in doubt, a refused login gives `GaveUp`. After `NOPERM` the wrapper uses up the number, as after `OOM`: if it was free the error stands, and if not the result is `GaveUp`.

**Tests.** The first three in `tests/test_wrapper_retries.py`.

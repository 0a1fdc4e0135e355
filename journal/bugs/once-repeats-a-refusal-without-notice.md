# `ONCE` repeated a refusal that the log did not show

Found by: a tester of the fixes to `--skip` (a model), on the real system.

`ONCE c 1 FCALL pay` met a flushed library, and its node was killed before it had logged the [notice](skipped-function-flush-repeats-calls.md). The retry on another node got the remembered `Function not found`. The client loaded the library and paid under number 2.
Restored without the flush, it had paid twice. A `NOSCRIPT` within a transaction did the same.

A replay takes a request without a notice to have run or never been answered. `ONCE` was a second way to answer it.

From behaviour 3, a remembered reply that refuses commands keeps the operation count of its attempt, and their numbers. A node that repeats it logs that notice again before it answers. Forgetting such replies, as is done for a lone `NOSCRIPT`, was rejected: the other commands of a transaction have run,
and a client that trusts the error would have to use up the number first.

Tests: `Story.ARefusalThatOnlyARetryWasToldOfStaysOneInAReplay`, and `withheld_test.cc` for a notice that comes twice. Such a retry takes a round longer, and its reply a few bytes more.

# A string could be built that GET could not read

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** One `SETBIT` at offset 300 million, or 30 `APPEND`s of 1 MB, gave a string for which `GET` was "too much work". The case is `admitted/stored-string-can-be-read`.

**Cause.** A long reply is sent as it is made, but only between two elements, and a string was one element with all its pieces open at once.

**Fix.** A lone `GET`, `GETRANGE` or `MGET` writes the length, and then a piece at a time, reading 32 ahead and letting go of each. `BITCOUNT` and `BITPOS`, which failed past 48 MB, go the same way. Reads are not logged, so no behaviour
version is needed. In a transaction or script the work limit still applies, as to any other long reply.

**Test.** `test_a_string_past_the_work_limit_can_be_read`, hot and cold.

**Cost.** None for strings of up to a quarter of the work limit, which still ask for all their pieces at once.

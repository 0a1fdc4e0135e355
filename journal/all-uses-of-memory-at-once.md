# A node passes `--memory` if every use peaks at once

Found by: a review of the manual, which admitted it without a test. Still open.

**How it showed.** For 30 s, one node got writes and cold reads of 10 MB, scripts up to the work limit, digests and large messages, beside 200 clients that read nothing and 600 that were blocked.
With `--memory 128mb` its resident size reached 138 MB. With 256 MB it reached 214, and 250 in a run without the messages and the blocked clients. Each was run once.

**Cause,** by reading. Requests, replies, old versions and an operation's work each have a bound of their own. Only the cache shrinks to make up for their sum, and it keeps a 16th of the memory.

**Not tried.** One budget from which all of them draw. An operation in the log can neither wait for clients nor be refused on one node alone, so the others would have to give way to it, which they cannot yet do.

**Test.** `test_a_node_keeps_to_its_memory_when_every_use_peaks` is expected to fail.

# TLS connections took a node past its memory

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** A node of 64mb allowed 1,365 connections. With TLS, and each in the middle of a record, it had 67 MB resident before it held any data. An idle one takes 19 KB and such a one 39, so the
16,384 that 256mb allowed would take 300 to 620 MB. None needs a password for that.

**Cause.** The limit on connections reckoned 12 KB for each, with or without TLS. OpenSSL's session and its buffer for a record are in no budget, and the cache can give way only until it is empty.

**Fix.** With a certificate, each is reckoned at 52 KB. Counting only the idle 19 would allow 7,000 in 256mb, but a record stays in OpenSSL's buffer just when the node stops reading for lack of memory, so
that is the case to plan for.

**Test.** `test_as_many_tls_clients_as_may_connect_fit_the_memory`.

**Cost.** A node of 256mb takes 4,096 TLS connections. Each further thousand needs 52 MB more.

# A crowd of INFO took up to 18 s beside busy threads

Found by: a tester of the client threads (a model), with 8,000 connections that each sent one.

**Cause.** Each `INFO` held all threads, which waits for their longest turn, and walked all connections.

**Fix.** One count serves every `INFO` that had arrived before it. Counts of up to a sweep's age would be simpler, but a client would then miss its own last commands in them.
`SLOWLOG`, `LATENCY` and `OBJECT FREQ` still hold the threads, and are now refused at their deadline, as `CLIENT LIST` is.

**Test.** `Info.ThoseThatWaitTogetherShareOneCountOfAllConnections`.

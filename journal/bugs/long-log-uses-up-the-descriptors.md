# A long log used up a replica's descriptors

Found by: a tester (a model), as `leads/long-log-uses-up-the-descriptors`.

**How it showed.** With 128 open files allowed and 2.5 GB of log, a replica said that its disk was full. After a restart it turned every connection away.

**Cause.** It kept every segment open.

**Fix.** Only the segment that is being written and the spare stay open. A read of older entries opens its file. Bounding the retention by the limit would have kept less log than was asked for.

**Cost.** One `open` for each read of old entries.

**Test.** `Storage.ALongLogKeepsFewFilesOpen`.

# A node that stopped dropped replies that were still being read

Found by: a review of the manual. A client that read slowly lost the replies to writes that had run, 8 s after `SIGTERM`.

**Cause.** A fixed time ended every connection.

**Fix.** Past it, the node stays while a client that has written reads on, with no pause of 4 s ([now 20 s](steady-reader-looks-paused.md)). Without that bound, one stuck client would keep a node from stopping.

**Test.** `Memory.AStoppingNodeWaitsForAsLongAsRepliesToWritesAreBeingRead`.

**Cost.** Such a client delays the stop, until a second signal or the supervisor's timeout.

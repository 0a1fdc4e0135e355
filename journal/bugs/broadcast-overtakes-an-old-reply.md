# A broadcast invalidation overtook an older reply

Found by: a tester of reads among writes (a model).

**How it showed.** With `CLIENT TRACKING ON BCAST`, a pipeline had a cold read, `GET price` and `SET price`. The invalidation left at once, the old value followed behind the cold read, and nothing came after it. A cache kept that value for good.

**Cause.** Several places make up for a reply that has waited, and all ask `Tracker::caches`. That stood for two things: "the client may keep this reply" and "remember the keys that it has read". In broadcast mode only the first is true, and it said no to both.

**Fix.** It now means only the first. The table of readers itself leaves out clients in broadcast mode. A request that only writes no longer counts as cached in any mode, or every pipeline of writes would have doubled its broadcasts.

**Cost.** As in the other modes, a client whose reply had to wait behind a slow read is told to forget everything.

**Test.** `Tracking.ABroadcastThatOvertakesAnOldReplyIsMadeUpFor`.

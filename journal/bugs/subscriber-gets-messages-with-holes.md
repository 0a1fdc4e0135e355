# A lagging subscriber got messages with holes

Found by: a tester of the clients (a model), on the real system.

**How it showed.** A RESP3 connection subscribed and also wrote, and fell behind by half of the client buffers. It was closed in the end, as it should be, but first
got the messages 51, 62, 63, 66, 70 and so on. A client that resumes from its last message has lost those in between.

**Cause.** A message is shared among lagging subscribers, but was copied into a connection that had a request in flight. A connection that is owed a write's reply
cannot be closed at once, so its shared messages are dropped to free memory. The copied ones lay among its replies, and still went out.

**Fix.** Behind a shared message every message is shared, so what is dropped is always the end. Such a message passes the replies to what is in flight, which comes
later in the log. While a reply is partly written, or yet to be written, the messages wait in a queue of their own.

| Other options, weighed on paper | Why not |
| --- | --- |
| Keep the shared messages that lie before a copied one | A stalled client would hold up to half of the buffers for good |
| Copy or spool them at that point | One copy for each lagging subscriber, which is what sharing avoids |

**Cost.** A lagging client can get its own message before the reply to its `PUBLISH`. Pushes are out of band in RESP3, so no library minds.

**Test.** `Messages.HaveNoHolesForASubscriberThatWritesAndFallsTooFarBehind` missed message 41 without the fix. The tester's script had 3 and 20 holes, and now has none.

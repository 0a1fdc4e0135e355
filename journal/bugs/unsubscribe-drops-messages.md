# UNSUBSCRIBE dropped messages that had been counted for the subscriber

Found by: a tester of clients (a model).

**How it showed.** With 501 subscribers and no fault, one unsubscribed after 200 messages had been acknowledged, and never got up to 69 of them.

**Cause.** Messages for many subscribers wait in a queue, and their subscribers are looked up when their turn comes. `UNSUBSCRIBE`, `RESET`, `QUIT` and `PING` ran at once.

**Fix.** A subscriber's command waits until the queue has passed what it held when the command came.

**What is left.** A subscription ends at its own node's place in the log, which may be just before a message that another node has acknowledged.

**Test.** `Messages.ThatWereCountedForASubscriberComeBeforeTheReplyToItsNextCommand`.

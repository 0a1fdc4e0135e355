# PUBLISH counted a subscriber that did not get the message

Found by: a tester of the clients (a model), on the real system.

**How it showed.** A client publishes until the reply is 1, which is a common handshake. The subscriber, on another node, never got that message: 13 times in 2,884
on an idle cluster, and 17 in 274 under load.

**Cause.** An earlier fix announced a subscriber before confirming it. Other nodes counted it from that note on, but it took effect only when its connection next ran,
after a slice of the log that could hold the `PUBLISH`.

**Fix.** The subscription takes effect at its own place in the log, before the next operation is applied, as one in a transaction already did. The note is
sent just after that request and no longer before it, so no operation can see the count without the subscription. Its confirmation is kept until the connection runs, and messages wait behind that.

Subscribing first and confirming after a second round was rejected: it doubles the wait, and needs another place to hold messages.

**Cost.** None that we know of. **Test.** `Messages.ReachASubscriberThatTheyCounted`. The tester's script now misses none of 2,157.

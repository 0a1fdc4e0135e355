# After a denied command, a subscriber's next reply could pass its messages

Found by: an engineer (a model), by reading. A simulated test showed it later.

**Cause.** A subscriber's command [waits for the messages that were queued when it came](unsubscribe-drops-messages.md), and its connection keeps their number meanwhile. If the user lost the right to that command during the wait, it ended without clearing the number. The next command then waited only for those old messages, so a `QUIT` dropped newer ones.

**Fix.** The number is cleared at the end of every request.

**Test.** `Subscriber.WhoseWaitingCommandIsDeniedStillGetsLaterMessagesBeforeItsNextReply`.

# Waiters slept beside elements

Found by: a tester of the clients (a model), on the real system.

**How it showed.** The oldest waiter on a list also subscribed, and had stopped reading. A second waiter on its node got nil after 15 s, while the list held three elements.
And of two `ONCE ... XREAD BLOCK`, the younger slept beside its entry if the older waited from a later id.

**Cause.** A node knows that its own waiters are alive, so it never passed one over. But a connection with unread output runs nothing. `XREAD` under `ONCE` goes
through the log, and so was queued like a pop: one empty try showed that nobody could be served.

**Fix.** A waiter that has its turn and no try in flight is passed over at once if its client does not read, and otherwise after the usual 250 ms. It keeps its place.
Such an `XREAD` now listens, as a plain one does, and other nodes do not queue it.

**Cost.** If a node holds back all writes for over 250 ms, a younger waiter may be served before an older one.

**Tests.** `ThreeNodes.AWaiterThatDoesNotReadHoldsUpNobodyOnItsNode` and `ThreeNodes.StreamReadersUnderOnceDoNotWaitForEachOther`. In the tester's script both now take under 0.1 s.

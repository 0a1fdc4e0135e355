# Stuck clients that a node had closed kept their places

Found by: a tester of overload (a model). 1,363 subscribers that did not read were closed, and every new client then got `max number of clients reached`.

**Cause.** A closed connection's socket is kept until its last replies have arrived, and counts toward the limit. That had no end.

**Fix.** One that has never written is dropped after 10 s without progress, or after 1 s if a newcomer needs its place. One that has written gives way only to a newcomer, after 10 s. The kernel then goes on delivering, unless the client sends more.

**Test.** `ClosedConnection.ThatIsStuckGivesUpItsPlace`.

# BLPOP timed out while its list held elements

Found by: a tester of the clients (a model). 1,500 clients waited for 1 s, and one push brought 1,500 elements after 0.2 s. About 1,000 got nil.

**Cause.** Waiters claim one after another, each by a round of the log, and a timeout was answered at once.

**Fix.** A waiter whose key may have data stays in line past its timeout, for up to 5 s. A last try at the timeout was not chosen, since it would take an older waiter's element.

**Test.** `ThreeNodes.AWaiterDoesNotTimeOutWhileThoseAheadClaimTheirElements`.

**Cost.** Such a timeout is late by as long as the line takes. A line that takes over 5 s more still ends in nil.

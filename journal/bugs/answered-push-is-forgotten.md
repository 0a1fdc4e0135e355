# A flush or a transaction behind BLMOVE took a waiter's element

Found by: a tester of the clients (a model), in 33 of 60 tries.

**Cause.** A connection forgot its pushes when a command found nothing in flight, which is always so behind a blocking command. Only commands that name the key then waited for the claim.

**Fix.** A push is forgotten only once a command has waited for it, or no claim is under way. At first any one command in between cleared it, as a second tester found. A script there still does not wait, or every script behind an answered push would.

**Test.** `ThreeNodes.AWaiterGetsAnElementFromAPushThatHasJustBeenAnswered`.

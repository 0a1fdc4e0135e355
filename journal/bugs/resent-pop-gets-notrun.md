# A lone pop under ONCE got NOTRUN in place of a close

Found by: the recorded histories. It had timed out, and was sent again just as its node stopped serving.

**Cause.** Such a resend takes two tries. The first, which has no effect, counted as a write ahead of the second.

**Fix.** That try is taken back, as one that finds nothing is.

**Test.** `ThreeNodes.ALoneResendOfAPopThatTimedOutIsClosedAndNotRefused`.

# A user got NOPERM for a channel, and went on hearing it

Found by: a tester of clients (a model).

**How it showed.** A user lost a channel while its `SUBSCRIBE` was in the log. It got `NOPERM`, and every later message.

**Cause.** The subscription is made when its place in the log is applied, with no new look at the rules. The review of open connections had passed by then, and the look that gave `NOPERM` came afterwards.

**Fix.** The rules are checked where the subscription is made.

**Test.** `Rules.ASubscriptionThatIsInTheLogAsItsChannelIsRevokedHearsNothing`.

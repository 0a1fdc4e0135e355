# SENTINEL MASTERS named a node that was long dead

Found by: a tester of the clients' ports (a model), on the real system.

**How it showed.** 10 s after a kill, the list gave the dead node for `lockstep-N`, and went on doing so for 1.5 s from the first request.

**Cause.** Nodes are probed only when somebody asks, and only the plain name waited for its node's answer.

**Fix.** The list also waits for each numbered name whose node has not been heard for 2 s. Probing all the time would avoid that wait, but an idle cluster would then write to its log for ever.

**Cost.** The first request after a death that nobody has noticed waits 1.3 s, whichever name its client wants. While clients keep asking, the death is known before the 2 s are over.
`INFO sentinel` and the replicas of a cluster map still go by what was last heard.

**Test.** `Locator.TheListOfMastersNamesNoNodeThatDiedWhileNobodyAsked`.

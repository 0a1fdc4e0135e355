# `remove-node` counted a node that had just died

Found by: a tester of the tools (a model), on the real system.

**How it showed.** One node of three is killed, and a second later another is removed without `--force`. That left one running, where two are promised.

**Cause.** A node counts as running for 2 s after its last report.

**Fix.** An operator's removal counts only copies that were reported after it was first asked for. The command already asked again while it waited for checkpoints.

At first the leader kept one such time, and renewed it after a second without a request. A tester who tried to break that (a model) found that a second removal inherited the first one's time, and that a command whose rounds
were over a second apart never succeeded. It is now kept for each address, until the answer or 5 s without a request. (Counted from the first request, it was renewed
under a command that waited, whose message then changed, which the command took for progress for ever. An old test caught that.)

**Tests.** `Story.ANodeThatHasJustDiedDoesNotCountAsOneThatStays` and `NorJustAfterAnotherWasRemoved`.

**Cost.** A removal takes up to a quarter of a second longer, and trimming waits for a second.

# `remove-node` counted a node that had just died

Found by: a tester of the tools (a model), on the real system.

**How it showed.** One node of three is killed, and a second later another is removed without `--force`. That left one running, where two are promised.

**Cause.** A node counts as running for 2 s after its last report.

**Fix.** An operator's removal counts only copies that were reported after it was first asked for. The command already asked again while it waited for checkpoints.

**Test.** `Story.ANodeThatHasJustDiedDoesNotCountAsOneThatStays`.

**Cost.** A removal takes up to a quarter of a second longer, and trimming waits for a second.

# `recover` asked for no evidence after a forced removal, and believed any refusal

Found by: an engineer (a model), as what was left of [an earlier fix](recover-takes-silence-for-evidence.md). Both were then shown in simulation.

**How it showed.** A zone hung, and its nodes were removed with `--force`. `recover` then admitted the nodes of another zone, though the hung ones could still bear witness for a log without their writes.
It did the same when a firewall refused the command's calls to every node.

**Cause.** With no member left, nobody seemed able to testify. But a removal ends no process. And a refused call was taken for an ended node, whoever refused it.

**Fix.** If no member is left, the last one that was removed must have ended: any log that lacks the newcomers needs it as a witness. The command calls it like the others.
It also calls the nodes that are known to run, and believes no refusal if one of those is refused.

**What is left.** A firewall or proxy that refuses calls to the absent zone alone sends the same packets as machines whose nodes were killed. We looked for a rule that needs no such evidence.

| rule | why not |
| --- | --- |
| Believe no refusal, and always want `--absent-ended` | `recover --yes` is promised to help after a zone's processes are killed |
| Witnesses expire when they have had no log for a while, and the order waits that out | Safe. But a zone's loss and a long restart of a second replica look the same to them, and must need no operator |
| Tell a firewall's ICMP from a reset | Firewalls and proxies send resets too |

The first rule was [taken later](refusal-passes-for-an-ended-node.md), for all but loopback addresses.

**Tests.** In `LostZone`: `NorDoesTheRemovalOfTheNodesThatHang` and `NorAFirewallThatRefusesCallsToAllNodes`.

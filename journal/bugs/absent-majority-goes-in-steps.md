# An absent majority was dropped in steps

Found by: a reading of the code (by a model), and then shown in simulation.

**How it showed.** Two nodes of five are away for five minutes, and are dropped. A third goes, and is dropped as one of three. The log then trims on two disks, and losing those, a minority of the five, loses acknowledged writes.
A second way: four of seven are away, and a node joins and is removed again. It still stood in for one of the four, so three of six ran, and the rest were dropped.

**Cause.** A drop made the cluster smaller, and the rule for the next one went by that size. Arrivals were remembered only by the leader, and never taken back.

**Fix.** The log's membership has a *crew*: the nodes that make up the cluster's size. A drop leaves it as it is. Trimming, further drops and `remove-node` need half of it.
- A newcomer takes the place of one that had fallen silent before it joined. It makes the crew larger only once all the others have seen it join. So nodes may move to new addresses any number of times, and across changes of leader, which the arrivals did not survive.
- `remove-node` takes a node out, also one that was dropped. If a succeeded node still has its seat, it gets its place back.
- Changes are logged as a `CountCopies` with an empty address in it, which earlier releases pass over. As with the removed nonces, the crew as of the base has a file of its own, and travels beside a base.

| option | verdict |
| --- | --- |
| Limit only the drops | Two of the three members that are left still trim by themselves |
| Count every dropped node | Each move to a new address would add one, until a single absence filled the log |
| Log the whole crew at each change | 25 MB of control entries in memory when 1,000 nodes join one by one |

A removed successor at the *same* address was looked at too. Its predecessor, if it only hung and missed both entries, joins again like any node that was not running at the removal. It catches up first, so nothing was changed.

**Tests.** `Reach.NorDoesAMajorityGoInSteps`, `ARunningNodeIsNotRemovedIfTheDroppedOnesWouldThenBeMost`, `ANewcomerThatHasBeenRemovedStandsInForNobody` and `SeatsThatWereLeftForNewAddressesAreDroppedByALaterLeader`.

**Cost.** Whoever shrinks a cluster by shutting nodes down must run `remove-node` for them. Otherwise the log fills once more than half of the former size is away: after three new nodes are started and three old ones stopped, one more absence does it. Nothing tells that from six nodes of which four are paused.
`status` names the dropped ones at all times. At first it did so only once the log was full, as a tester (a model) found. A replica of an earlier release that leads goes by the old rule.

A newcomer [no longer takes a silent node's place](which-disks-count.md), unless it is on that node's directory.

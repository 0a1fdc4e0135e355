# A ZADD of many members hid some of them

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** After a few hundred `ZADD`s of 200 members on one hot node, `ZSCORE` was nil for a member that `ZRANGE` listed. The next
`ZADD` or `ZINCRBY` took it for new, began from 0, and listed it twice. The case is `commands/batches-of-scores-keep-members`.

**Cause.** An item of the index is a member's key and then its score, and a change of score is an erasure and an addition. `Tree::apply`
takes its sorted changes in passes of 32 or 128. When the score falls, the addition sorts first, and a pass could end behind it. The leaf
then held the key twice, and if it was split just there, the separator reached into the score. A search by the bare key always goes left of such
a separator, while a change goes by its whole item. So nothing was wrong yet: the member vanished only when its score next rose past the
separator, perhaps weeks later. Nodes agreed with each other, so no audit saw it, and the digest reads only the other tree.

**Fix.** From behaviour 3, a pass never ends between an addition and an erasure. Behaviour 2 keeps the fault, since the shape of the tree decides
page ids and charges. Sets that it has damaged are [repaired by sweeps](../repairing-sorted-sets.md).

**Test.** `BatchesOfScores.LoseMembersInBehaviour2AndNoLonger` looks for a seed that loses a member under the old behaviour, and runs it under the new.

**Cost.** None that can be measured.

**Wrong guess.** A first test churned a set of steady size, and saw no damage in 1,000 batches under the old behaviour: leaves must be
splitting, so the set has to grow. The old model tests never gave one key two items.

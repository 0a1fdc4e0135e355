# A node that looked for a nearer replica lost its lease

Found by: `ColdWork.HeavyWritesDoNotKeepWaitingForOneNodeThatAnswersLate`, when writes began to [take a round more](witness-stands-still-with-the-leader.md).

**How it showed.** A node whose messages took 250 ms lost its parent with no fault. It needed 1.6 s to find another, and was cut off.

**Cause.** Its hop had grown long, so it looked for a better replica, and could choose the one that it had. That one closed the old link in favour of the new.

**Fix.** Such a search passes over the node's own parent. It still dials one that limps, or whose place it has insisted on.

# One replica counted twice, and a replaced one still voted

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

- The case `consensus/address-leads-to-other-replica`: of five replicas, one's address led to another. Two processes acknowledged a
  write, and it was gone once they were.
- The cases `consensus/replica-added-under-second-name` and `operating/replica-under-second-name`: `replica add localhost:P` gave one
  process two of four votes, and the log stopped when it died.
- The case `consensus/replaced-replica-votes`: a replica hung and was replaced on an empty disk. The successor and the leader stored a write
  and died. The hung one woke, still trusted in its own eyes, and elected the third, which lacked the write.

## Cause

A reply was credited to the address that had been dialled, and nothing said who had answered. And trust was only ever granted: `Rejoin`
names the new incarnation but not its address, so nobody could tell which earlier one it ended.

## Fix

The wire greeting now carries the callee's name, as each side knows it. A replica hangs up on a caller that meant another, and an empty
one is not formed by such a call. Checking at the callee matters: it keeps one link for each caller, so a second link under an alias
would push out the real one again and again.

The leader keeps a *roll* (`raft/roll.h`): for each address, the latest incarnation and the entry that admitted it. It travels with every
control entry and base. Each reply says by which entry its sender is trusted, and counts only if the roll has nothing later. A replica
that finds itself superseded is untrusted, and is admitted again in the usual way.

| where to keep the address of an admission | verdict |
| --- | --- |
| a new control entry | Older replicas end on a control that they do not know, and the base file would need a new format |
| hidden in the entry's body or seed | Readable by all, but lost when the entry is trimmed |
| a list of revoked incarnations | A leader elected after the process hung has never heard of it |
| **in memory, sent with the entries** | Chosen. Trust does not outlive a process either, so nothing needs the disk |

A first design compared incarnations only. That fails if an address flaps: a second, uncommitted `Rejoin` of the old process would let its
first admission count again while the successor still counts elsewhere. Hence the stamps.

## Tests

`Addresses.AReplicaThatTwoAddressesLeadToCountsOnce`, `AReplicaIsNotAddedUnderASecondName`, `AnEmptyReplicaIsNotFormedByACallThatWasMeantForAnother`,
`AReplicaThatWasReplacedWhileItHungHasNoVote` and `AReplacedReplicaThatGetsItsAddressBackEarnsItsVoteAgain`, in `src/log/replica/identity_test.cc`.

## Cost

4 to 8 bytes on each message between replicas, and some 40 a replica on a control entry. A replica whose own address differs from the one
in the log's list used to follow without ever standing; now it is unreachable until one of the two is corrected. Both guards need the new
release at both ends of a link.

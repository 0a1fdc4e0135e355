# A node that was joining blocked a recovery

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The case `consensus/node-starts-as-majority-dies`: two replicas die, a new node registers with the leader in its last 600 ms, and one replica returns.
No write was taken again.

## Cause

Every registration in the candidate's log makes a witness that must be heard, and a node testified only once it had joined.

## Fix

A node that is joining testifies that it has seen nothing, and ignores an admission from an earlier epoch. Its word counts for its own start only: its
predecessor is still needed, unless some witness has seen the registration. At least one witness must have joined. It testifies only to a replica of
dialect 1, because an older one files testimony by address.

Leaving out members that the candidate's log has not admitted would be simpler, and is wrong: the admission may be in the part that the log lacks.

## Tests

`Joining.ANodeThatRegistersAsTheMajorityDiesDoesNotHoldUpTheRecovery`; `ANodeThatIsJoiningIsNoWitnessForItsPredecessor` guards the limit. No cost.

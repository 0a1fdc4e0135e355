# A node with a hung disk stopped everyone's writes, 5 s at a time

Found by: a tester of the copies (a model).

## How it showed

One node's disk hung under 10 MB/s of writes. It asked both peers for a copy, and never took a byte. After 25 s they took no write for 5 s, and that came back again and again.

## Cause

The donors' snapshots used up their room, so they hung up. The receiver asked again 200 ms later, and got new snapshots, which held up the merges that were to make room.
The brake began each attempt with 5 s of credit and no room, so it held all writes for a copy that had not moved.

## Fix

The brake starts with no credit: only chunks earn any. And a node declines to be a donor while it has under a 16th of its room and is merging.

Hanging up on a receiver that takes nothing was not done. A donor may rightly be idle until the others have finished, and then give the last difference.

## Tests

`Brake.ACopyThatHasNotBegunHoldsNobody`.

## Cost

A copy of a cluster that is short of room may start later.

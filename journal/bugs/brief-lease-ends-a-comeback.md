# A lease of a few milliseconds kept a returning node out for good

Found by: the simulator, when a change to the files that a node reads at its start shifted the timing of a test.

## How it showed

A node with a slow disk returned under steady writes. The others slowed down for it, and it served for under 20 ms. After that it fell ever further behind.

## Cause

A node that closes in gets its first lease when little of that is left. If the next comes too late, it has "lost its lease by being slow", and is put on probation.
Probation ended its requests for a slowdown, just before they would have brought it home.

## Fix

Probation keeps a node from beginning such requests, and no longer ends them. They are bounded as before, to 15 s.

## Tests

`Returning.AlsoIfTheClientsDoNotWaitForTheirReplies` met it by chance. `Returning.OneGoesOnAskingUntilItHasClosedIn` wants more than a moment's service.

## Cost

A node that is too slow may slow the others for a few seconds more at its return.

# One node's directory counted as two

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

By reading, and then in 10 seeds of 10. A former set of replicas ran again on old disks. The one node of three that had missed the move ran too, and so did a copy of its
directory at another address; or the directory of a node that had been replaced long before. That made "half of the nodes", and the former set took up the log.

## Cause

`nodes_to_hear` counted callers. Its proof needs distinct *members*, of which one has checkpointed the change. A copy at an unknown address was
counted so that containers may return at new addresses, and only a removed member's was left out. A member that is replaced at its address is never removed.

## Fix

A directory says at which address it last served (the file `origin`), and counts for that member, once. It must be the member's present directory, or have come past
the member's last registration, which a replaced one never does. A copy that a rebuild gave up does not count.

| when to write `origin` | verdict |
| --- | --- |
| at each start | Forgets the member before the log knows the new address |
| on joining | The log does not count the new address yet. After a power loss just then, the copy would count for nobody |
| **when the log counts the copy at this address**, and on a directory's first joining | Chosen |

The address travels as a hash, in a field of `Hello` that older replicas ignore while a node is joining. So the very first `Hello` has it, before the node knows
whom it is talking to. A directory that an older release left has no origin, and counts as before.

## Tests

`FormerLog.TwoCopiesOfOneDirectoryAreNotHalfOfTheNodes` and `TheDirectoryOfAReplacedNodeIsNotOneOfHalfOfTheNodes`.
`Joining.NodesThatHaveJustJoinedAtNewAddressesStillCountForTheirOldOnes` guards the other side.

## Cost

One small file, written once for each address. A directory that has moved, and whose node died between registering and its first checkpoint, counts only when all members are in touch.

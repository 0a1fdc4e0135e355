# A stored value can always be read

## The problem

The known issue named values written through a node of 0.2.0, which can no longer happen. But its cause was more general: a read had the same work limit as a write, and
that limit can fall. A script tried 27 reads of strings, hashes, lists, sets, sorted sets and streams with large elements.

| values of | then | refused before | refused now |
| --- | --- | --- | --- |
| 9.9 MB | `work-limit-bytes 1mb` | all 27, `GET` too | the script |
| 9.9 MB | `work-limit-units 1000` | 24 | the script |
| 5.3 MB | a node of 64 MB joins | some; the test stops at the first | the script, and a request that names such a value |

The last row needs no setting. A small node accepts records of up to half its work limit and 512 KB, but a reply could take only the half.

## Options

| option | why not, or why |
| --- | --- |
| Refuse a lower limit while a larger value exists | Every node would have to read all its data for a `CONFIG SET`, and writes race with that. |
| Do not charge a read for the largest record that it meets | A long string lies in small pieces, so `GET` would still fail. It also puts a test into the charge of every record. |
| No limit on reads | `SUNION` or `SORT_RO` could take more memory than the node has. |
| **A floor under the limit of a single read command** | Such a read is not logged, and runs in slices, so a low limit protected nobody from it. It needs no new behaviour version. |

The floor is the default limit. Where the smallest node is too small for that, it is twice the largest record which that node accepts: 1 MB more than before.
A node of 64 MB that read all those values of 5.25 MB peaked at 37 MB.

**Cost.** A lowered limit no longer stops a wide `SINTER` or `SORT_RO`. Two unit tests that relied on that now use the forms that store, and try the reads with the smallest node.
Scripts and transactions keep the limit as it is set.

**Tests.** `tests/test_large_values.py`; all three fail without the floor.

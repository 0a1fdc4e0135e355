# Trimming and copying a large board

## The problem

Redis users trim hundreds of thousands of members with one command, and `ZRANGESTORE` as many. Both ended in the work limit's error on a
node of 256 MB. Raising the units fiftyfold changed nothing: it was the 48 MB, and most of those were copies that the command made for itself.
The bytes cannot be raised, since every node needs the memory.

## Trimming

A range leaves the tree of scores in a few page edits. The cost is the index, where its members lie anywhere.

| how the index loses them | reads | used |
| --- | --- | --- |
| Gather the range's members, sort them, erase them in batches | the range, and a leaf for each | for up to a ninth of the set |
| Pass over the index and test each score against the range's ends | the index once, with nothing gathered | in between |
| Build a new set of those that stay | only those | from eight ninths |

The third alone was tried first. It passed 500,000 of 600,000, but not 300,000 of them with names of 31 bytes.

## Copying

`ZRANGESTORE` gathered its members three times. It now does so once for each tree, and the first copy is freed, and no longer counted, before the
second is made. Below 4 MB the first still serves for the second, which saves time.

| one node of 256 MB, one run | names of 13 bytes | of 31 bytes |
| --- | --- | --- |
| 300,000 of 600,000 trimmed | 0.62 s, now 0.43 | refused, now 0.64 |
| 300,000 of a million | 0.83, now 0.37 | refused, now 0.50 |
| 500,000 of 600,000 | 1.05, now 0.47 | refused, now 0.51 |
| `ZRANGESTORE` of 400,000 | refused, now 0.58 | **still refused** |

The times are from a busy machine. In the last case the pages read and the pages written come to about 48 MB by themselves. Only an
operation that lets go of what it has read, or is applied in steps, would pass.

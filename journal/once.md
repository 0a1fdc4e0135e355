# What ONCE remembers

## The problem

0.2.0 gave each id a record with 8 bytes for each of its last 1,088 numbers, pointing into one ring of replies that all ids
shared. Three faults followed, each reproduced on a fresh cluster:

- The ring dropped its oldest bytes, so one client's large replies took another's latest reply away within seconds.
- An id cost up to 8 KB for ever, also one that had sent the single number 1,000. An empty cluster could be full for good.
- An id's record was written even for a deletion on a full cluster, so `ONCE ... DEL` passed `--disk`.

## The options

An id must be known for ever, since a repeat may come at any time. What can go is the replies, and the pointers to them.
These were reasoned through; only the last was built.

| where older replies lie | why not |
| --- | --- |
| the ring, each reply pointing to the one before | a retry of 512 writes in flight walks 130,000 links, one after another if cold |
| the ring, with the pointers in a second record that is erased when the ring passes it | every dropped reply has to read its id's record |
| one record for each reply | 55 bytes and an index entry for a reply of 4 bytes |
| **records of 16 neighbouring numbers, in two spaces that take turns** | chosen |

Dropping a space takes constant time and reads nothing, where the ring had to read each chunk to erase it. The name of a reply's
record follows from the id and the number alone, so it is read beside the id's record and not after it. Names repeat after a
window, so a busy id overwrites its own replies. The price: only half of a shelf is sure to be kept.

The latest reply lies in the id's own record and moves to the shelf when the next comes, so an id that is used once has one record.

## The share

Reserving the largest record for each id (2 KB) would have allowed a fortieth as many ids. So real sizes count, with two
thresholds: new ids stop at three quarters of the share, and the rest is for known ids whose replies or gaps grow. Past that,
the operation is undone and refused. We never forget a latest reply to make room.

| | 0.2.0 | now |
| --- | --- | --- |
| an id after numbers 1 to 300 of `SET`, name and reply included | 2.4 KB and its name | 50 bytes |
| an id that sent only number 1,000 | 8 KB | 177 bytes: 125 are the gaps |
| 500,000 new ids of 256 bytes with `--disk 64mb` | passed the disk | 65,536 taken, the rest `OOM`; 2 MB on disk |

Nothing frees an id. A command for that would let a late copy of a write run twice, which is what `ONCE` is there to prevent.

## Records of 0.2.0

They are consulted first and never written again, so a retry across the upgrade gets its first reply. Converting an id keeps only
its latest reply, so sweeps do that only in a cluster where the old records take more than their share.

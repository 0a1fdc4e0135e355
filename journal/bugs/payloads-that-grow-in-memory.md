# Small payloads and small sets that took a node's memory

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

A `RESTORE` of 273 KB killed every node for memory, and again at each start (the case `access/restore-of-damaged-stream`). A script that tried it 20 times stopped all writes
(`access/script-restores-damaged-streams`). A `DUMP` of members that begin alike killed nodes too (`bounds/dump-*`).

## The cause

Both allocated first and charged afterwards. LZF expands 88 times, two bytes of a listpack make an item, and the reader copied all items and kept a view of 16 bytes
for each: 1,400 times the payload. Nothing was charged if the stream then proved damaged. A page keeps its members' common beginning once, so a few
megabytes of records make a payload of hundreds, which was charged when it was whole.

## The fix

The entry that killed the nodes is in logs of behaviour 2, and nodes with much memory survived it. So memory had to be bounded with the same reply and the same charge.

- A listpack is read in place. An entry's strings are first only measured, the sink charges for them as it did before, and then they are copied.
- A group's lists are reserved once, for no more than the rest of the input can hold.
- A payload that can no longer fit in the work limit is dropped, and from there on only measured, so the charge at its end is the same to the unit.
- From behaviour 3, expanding and unpacking are charged before they are done, the reader's largest buffer counts toward the limit while it runs, and a `DUMP` stops at the limit.

## Tests and cost

`HugeWhenUnpacked.*` measure the allocator's peak: 126 MB before and under 12 MB now for the stream, 63 MB and under 14 MB for a `DUMP` under a limit of 4 MB. They also pin the charges under
behaviour 2, as read from 0.3.0's code. A stream's items are passed over three times, not twice. From behaviour 3 a compressed string costs a unit for each 128 bytes that it expands to, and a stream's listpacks
as much again. Directories that 0.3.0 had left crashing started with all their data.

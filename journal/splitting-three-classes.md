# Splitting Cache, Node and Pipeline

**The problem.** Small files hid three large classes, and any of a class's files could touch any of its fields. A part was taken out only if it has state and rules of its own, and needs neither a friend nor its owner.

| class | lines before | after | taken out |
| --- | --- | --- | --- |
| `Cache` | 1,341 | 964 | `SpaceTable`, `EvictionQueues`, `Pins`, `Hold::Group`, `LoadTable`, `WriteQueue`, `Removals` |
| `Node` | 1,592 | 1,218 | `ClientThreadReads`, `DiskBudget`, `DumpSlot`, `OwnLag`, `Choice`, `SizeCheckMark`, and the copy's figures |
| `Pipeline` | 1,955 | 1,829 | `Freshness`, `ReadsAtPoint`. `EarlyRead` keeps its own request, and `Unanswered` decides whether a read may join it |

Lines are those of the class's header and source files, with comments. The tree grew by about 770 lines, most of them the new headers. The clearest gain is in `Node`: all that client threads touch is now one class.

## Cuts that were rejected

These were judged by reading, and not built.

- **`Pipeline`'s back half** (`answers.cc` and `reruns.cc`, about 480 lines). It would call the front half in some fifteen ways: to refuse, wait, wake, close, submit, keep an answer and ask for room. A refusal there covers input that has yet to be parsed, so the halves share their state by design. `Pipeline` stays large, and is one state machine.
- **`Pipeline` in layers of base classes.** The fields would be protected in place of private, and only lines would move. Why `Connection` derives from it is in [Splitting the connection](splitting-the-connection.md).
- **A table of records below `Cache`, to end its ten friends.** Eviction, write-back and transactions each need nearly all of its parts, so it would have been the same fields, made public. The friends remain. They are the parts of a transaction, and now call the new classes where they changed counters and maps.
- **The replacement of a copy, out of `Node`.** `Recovery` already has its rules. What is left is I/O that needs the log client, the copy, the pace of entries and the disk's budget.

## Proof that nothing changed

150 seeds of the simulator gave the same fingerprints, which cover every event's time and every byte sent, and the same log lines. None of them had a tied audit, so `Choice` rests on the unit tests and `tests/test_drift.py`.

`tools/counts.py`, without link-time optimisation, gave the same allocations and clock reads in all 22 rows. Instructions for one request, in batches of 32:

| | before | first try | as landed |
| --- | --- | --- | --- |
| hot `GET` | 3,455 | 3,463 | 3,457 |
| multiplexed | 7,546 | 7,557 | 7,549 |
| another node's `SET` | 7,947 | 7,965 | 7,950 |
| another node's cold `HINCRBY` | 11,649 | 11,699 | 11,700 |

The last column includes 2 from another change. The first try had two calls that the compiler did not inline: `ClientThreadReads::read_plain` and `WriteQueue::take_if_frozen`. A cold write still pays some 50 instructions for calls between files. A lone cold `GET` rose by 1%, to 16,962, mostly inside the allocator, and fell slightly in batches.

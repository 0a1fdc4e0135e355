# What is newly promised since 0.4.0, and what checks it

Someone who wrote none of the code compared the interface and the manual with those of 5ffb1b1. A promise counts as *recorded* only if
what concurrent clients sent and got back, while members failed, is judged against it. A *staged* test makes one fault at a chosen moment.
The outside scenarios and cases are the ones that are run before a release, and are not in this repository.

| Promise | Recorded under faults | Otherwise |
| --- | --- | --- |
| The plain and strict ports are standalone, and no client changes another's mode | no | outside cases, without faults |
| Sentinels and maps agree on a node for an address, and name another within 3 s | the 3 s by the run below; not the agreement | staged: `test_ports.py`, `Locator.*`, outside cases |
| A zone names its own nodes; `lockstep-N` prefers one | no | zones only in `Locator.*`; names also in `test_ports.py`, without faults |
| A client that a sentinel or the map moves keeps strict reads and its own writes | only by the run below | `test_ports.py`, with nobody moved by a fault |
| A scan or listener over all masters sees each key once | `test_libraries.py` records it, but in cluster mode asserts only the calm phase, and never `heard_twice` | an outside case |
| A watch left behind guards, and a resent `EXEC` does not run twice | the simulator's `Reconnectors`, `test_watches.py` and `test_libraries.py`; with pauses, cuts and moves on real processes, by the run below | `WatchLeftBehind.*`, outside cases |
| While nothing breaks or moves, only its own watches discard a transaction | no | one unit test and one outside case |
| A pipeline's deadline starts afresh with each reply | the outside scenarios, `tests/history` and the simulator | |
| A pipeline that makes headway is never refused for its length | no | `test_pipelines.py` and four outside cases, without faults |
| A waiter whose node stops is closed, and takes nothing | that it takes nothing: the outside scenarios, `tests/history` and the simulator | that it gets a close and no error: staged in `test_blocking.py`, `test_job_workers.py` and an outside case |
| A refused write keeps its random draw; a backdated script has one time | no | `KeptDraws.*`, `CrowdedDraws.*`, `Backdating.*`, `test_scripts.py` |
| `--skip` undoes nothing that a client was told | no | staged in `test_skipping*.py` |
| An import ends the earlier ones of its name | no | staged in `test_import_again.py` |
| A rolling upgrade from 0.4.0; older data opens after a stop | not by the outside scenarios | `test_upgrade.py`, `test_formats.py` |
| `export --follow` and `changes` | not built yet | two outside cases wait for them |

## The run: clients that are moved

The manual now sends every application to the Sentinel or cluster port, yet no outside scenario, and nothing in `tests/history`, opens either. So a
throwaway recorder ran 3 replicas and 4 nodes, with 60 connections from 12 addresses. Half of the addresses followed the sentinels, and half the map.
They pipelined `INCR` and `GET` on 40 uneven counters, and made watched transfers, which they finished or sent again on whatever connection they had next, with no new `WATCH`.
Each transfer appended the versions that it had read to a ledger, so a replay of the ledger finds every one that ran unguarded or twice.

Nodes were killed, stopped, paused, cut off and wiped; the leader, a majority and everything were killed. Unless a row says otherwise, the program was a development build from about e21b5774.

| Run | Faults | Answered counter calls | Transfers finished on another connection (on another node) | Stale reads | Unguarded, doubled or lost transfers |
| --- | --- | --- | --- | --- | --- |
| 24 fixed accounts | 16 | 1,140,869 | 1,507 (103) | 0 | 0 |
| 24 new accounts every 250 ms | 18 | 1,046,244 | 1,534 (117) | 0 | 0 |
| The same, on a release build of 3fa3d0dc, two seeds | 53 | 2,895,876 | 3,873 (315) | 0 | 0 |
| Control: the same on the plain ports, which promise neither | 3 | 281,407 | 451 (58) | 1,808 | 283 |

No other node named an absent one later than 0.72 s after its fault. Only one node was away at a time, unless all were.

The first run proved less than it seemed to. With fixed accounts, some old watch left behind soon covered nearly every key, so 98% of the transfers
without a watch were discarded, whether or not their own watch had been kept. New accounts made each depend on its own, and 24% then ran.

The recorder is blind to the two lost updates that were found by hand and mended in 8b03bc59 and 3fa3d0dc: the first two runs held on a program that had both.
Its clients always read a reply that has arrived, and its cuts part a node from the other members, never from its clients.

# A watch left behind did not guard the keys that a script made up

Found by: a tester of the clients (a model). A resent `EVAL` that wrote the watched key without having it in `KEYS` overwrote a change. `SORT`, `MOVE`, `COPY`, flushes and `SWAPDB` had the same gap.

**Cause.** A transaction met watches only by the keys that its commands name.

**Fix.** From behaviour 5, a watch is also judged when the transaction first opens one of its keys. None of them has been written by then, so one run is enough. A bad verdict undoes it.

| option | why not |
| --- | --- |
| A script meets every watch of its address | After any crash, all scripts in transactions from that machine or proxy would fail for a minute |
| Run it, undo it, judge, and run it again | Twice the work, against the same limit |

**Test.** `WatchLeftBehind.GuardsKeysThatNoCommandNames`.

**Cost.** A look into the table for each key that an unwatched transaction opens on the strict and cluster ports, while any watch exists.

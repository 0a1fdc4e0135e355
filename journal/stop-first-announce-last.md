# A node stops first, and announces it last

## The problem

At SIGTERM a node declared itself down, and then served connections that were not idle for a second more, or for 8 s if they looked like slow pipelines. Sentinels named another node at once. A library that moves at that news sends its unanswered writes again, so they [ran in both places](bugs/clean-stop-doubles-a-sentinel-clients-writes.md).

## Options

| option | outcome |
| --- | --- |
| Hold such a client's writes for half a second after the news | Built earlier, and undone: it doubled writes in 12 stops of 22 with a slower library |
| Cut every connection at the signal, and announce at once | Not built. It is the quickest, but cuts every large pipeline and open transaction, which a second of service lets finish |
| Announce when the last connection has closed | Not built. One client that keeps sending would hold the news for 3.3 s, though it is only being refused |
| **Announce when no write can run and the replies to writes have arrived** | Chosen. With a client that never falls idle the news came after 1.1 s, when 7,896 writes had run, and all of them had been answered. With idle clients it comes within a sweep of 50 ms |

## The gap that this opens

Idle connections close at the signal, so their clients ask a sentinel before the news. A sentinel probes a node before it names it, and a node that answered would be named with its ports closed. So the node keeps silent for its first 1.1 s, and the question waits for the news. It cannot keep silent for longer: after 1.25 s the others would declare it down themselves.

## What it costs

A client of the strict or cluster port that does not read the replies to its writes holds back the news, and the node's other clients then have no node. We bound that at 8 s, the time that a stop gives any reader. Past it, a reader that is still going may send writes again. Clients of the plain port do not act on the news, so their replies do not hold it.

**Tests.** `Locator.ANodeThatStopsIsNamedUntilItRunsNoMoreWritesAndHasAnsweredThoseThatRan`, `ANodeThatStopsIsNamedUntilItsRepliesToWritesHaveArrivedOrForEightSeconds` and `AClientThatAsksWhileItsNodeStopsWaitsForTheNextOne`.

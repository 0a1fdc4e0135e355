# A node that returned under heavy writes hardly closed in on the log

Found by: the promise check, on the real system.

**How it showed.** In the promise check's `cold-power` and `cold-kills` (275 MB of data, 64 MB of memory, 6 MB of writes a second), a node that had to copy a peer served after 16.3 and 15.1 s, where 15
are promised. The copy took 5 s and the log's tail 10. One node then went between serving and catching up six times. With 6 ms added to each read and write of a node's disk, and 25 to each sync, it took 22 to 69 s.

**Measuring.** We had blamed cold reads: one at a time, or too little look-ahead. Timing what apply waits for showed that those took 3 to 10% of the tail. For 80 to 90% the cache was congested, because the store made each write
wait for merges.

**Causes.**

1. A merge's inputs all stay until it ends, and writes wait from 56 runs on. A store that is opened in the middle of a long merge finds its inputs, its output and all newer runs free, and began one merge of them all: 41 and
   54 inputs, for 20 to 30 s. For all that time the count of runs could not fall, however much was merged.
2. A waiting write had to wait until each merge had read 12 times its size. Four times keep things from getting worse. With merges of 22 MB a second, that let 2 to 4 MB through.
3. Nothing made the log grow more slowly than the node applied it. Strains come only from nodes that serve.
4. In the copy, a scan shared out its buffer by the runs' sizes. But a merge's output alone holds the first part of the hashes, so each wait for the disk brought 150 to 600 KB and not 2 MB.

**Fix.**

1. A merge of over 20 runs is put off for one of the newest, if a third of them make up a quarter of the bytes at most.
2. A write waits for four times its size. Merges still run flat out.
3. A node that has started, lost its copy or been cut off, and after 2.5 s has not closed in to 250 ms, *pleads* through the log five times a second (`Comeback`). The others then take writes for 60 ms in each 400 (`GivingWay`). That slows clients that wait for
   their replies, and refuses none of them unless they write much. Against those that do not wait, the bytes of a cycle halve every 0.8 s, from 16 MB to 512 KB. The node pleads only while it gets on, and 75 times at most. The others keep their own account, of 30 s that come
   back at an eighth of real time, so a node that starts again and again cannot starve them. On data of 512 MB or more nothing is promised, and pleas are ignored. Older releases take a plea for a strain.
4. After every fourth wait, the buffer is dealt anew by what was last read, if some run is due nearly twice its share.

| `cold-kills` on the slowed disk, cores 70 to 92% busy; seconds of each copy + its tail | |
| --- | --- |
| before | 15.0 + 8.1, 18.6 + 31.7; 13 leases lost afterwards |
| pleas (for 12 s) and the shorter wait | 6.7 + 1.2, 8.4 + 1.4, 15.2 + 31.4 |
| small runs first | 6.4 + 0.9, 12.5 + 1.2, 13.8 + 1.1, 13.8 + 1.3, 13.9 + 1.7 |
| the buffer dealt anew | 7.2 + 1.2, 8.5 + 1.0, 10.7 + 1.3, 11.3 + 1.0, 11.8 + 0.9; none lost |

One run each, on a shared machine. On the ordinary disk, with cores 87% busy, `cold-power` took 3.5 to 3.9 s for each copy and 0.3 to 0.6 s for its tail.

**A bug that the fix made.** Giving way was at first one more cause for `refusal()`. But a node's subscribers are announced, and a dead node's forgotten, only while that has none, so `PUBLISH` left out a new subscriber for
as long as a node was late. The promise check found it. Only clients' writes now give way (`Returning.MeanwhileANewSubscriberIsCountedEverywhereAtOnce`). And counts are announced while writes are held for any other
cause, as heartbeats were (`Subscribers.AreCountedThoughTheirNodeHoldsBackWrites`).

**And another,** found by a reviewer (a model) in the simulator. Beside six writers of 200 KB, each cycle's bytes went to one large write, and small ones waited behind those: 20 were refused in 9 s, which breaks no promise.
Writes of up to 16 KB now count against bytes of their own, and pass the large ones that wait. They waited up to 1.2 s, and now under 0.5 (`Returning.SmallWritesDoNotWaitBehindLargeOnes`). A cycle can so take twice the bytes.

**Tests.** `Returning.*` and `WriteSlowdown.*`; `MergePolicy.MergesDozensOfSmallRunsBeforeALongMergeWouldKeepThem`; `Scan.RunsThatEachCoverAPartHaveTheWholeBufferInTurn`. `RunStore.HoldsAWriteOnlyForMergesOfFourTimesItsSize` has the shorter wait.

**Cost.** While a node is late, writes everywhere wait up to 340 ms, and a load that does not ease by itself gets `TRYAGAIN`. A small part of the data is merged once more. A node that is slow but serves still holds nobody back, and can
still lose its lease.

**Not taken.** Holding all writes until the lag follows a schedule: one sick node would stop the cluster for seconds. Letting writes pass the merges until the node serves: it would fall behind again just then. Counting a merge's inputs as one run:
each costs a scan memory and a read, and they would add up over restarts.

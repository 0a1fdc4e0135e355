# When a read between writes ended in doubt

This follows [trials](trials.md), and ends its rule for what a connection's own writes may add.

## The history test's chance failure

The checker found a `GET` of a long string with `INDOUBT`, 1.4 s after it was sent, during a storm of faults. With only storms, a slow log and seven times the large calls, about half of all runs failed so. The writes on both sides had always succeeded.

**We guessed wrongly twice.** The first guess was the checker's rule about a silent log, whose times fitted. The second was that a paused node had lost its lease and given the read up. But the record had no lost lease, and in one case nobody had even changed the key.
A print at each place that gives up showed one cause every time:

1. The burst of writes after a fault fills the table of recent changes, so the trial's reply seems outdated.
2. The string has gone cold, so the read gets a snapshot.
3. The next write replaces the string, and erases its pieces without reading them.
4. The store is held back for such a snapshot, but not while the cache is short of room, as it is in that same burst.

The cache now loads those pieces before it lets the store forget them, while old versions have room. The next eight runs with the same flags passed. Holding the store back for a fixed time would have been shorter, but stalls apply for a client that does not read.
A flush as the next write can still cost a cold read its answer in such a burst.

The second guess was a real fault all the same. A read now waits for the lease until its deadline, and its `INDOUBT` waits for the fate of the write behind it, so that it is refused if that write is.
That brought a hang of its own: a read that was given up *after* that write had been refused waited for ever. A random client found it within half an hour.

## A connection's own writes

Reads behind `RENAME`, a script or a pop had been passed by trust, which grew with each small reply. With 600 values of 1 KB and then large ones, 13 of 16 variants ended in doubt, with no race and no fault.

| option | verdict |
| --- | --- |
| all such reads wait | Right, but `EVAL` and `GET` of one key by turns take a round of the log each, and that is how a rate limiter looks on a multiplexed connection |
| less trust | Old versions may have 16 MB and a value 12, so only one read at a time is safe |
| scripts go with a modest allowance | Chosen for reads of whole values and single elements. It needs no new format: a script that writes over 64 KB bounces, and voids the writes behind it. `RENAME` moved a large value for nothing, so it is now charged for one |
| the same for pops | It cannot work, since uncovering a huge element costs the pop nothing. So a range behind a pop or a trim on its key waits |

The price is that a connection which trims and pages through one list by turns takes a round for each pair. If a collection knew its longest element, that read would have a bound.

Another client's write can still make such a read huge. `ThreeNodes.KnownFaultAReadBetweenWritesIsInDoubtIfAnotherClientHasMadeItHuge` is expected to fail.

The first version kept a write back for a strict read that needed that very write as its point, and both waited until they were refused.

## Loaders on starved cores

`test_large_writes_are_served_beside_loaders` failed 3 times in 42 on a busy machine. The suspect was a client thread, which handed over half a megabyte before it heard that the log was crowded. Threads now get a share of the room that is left.
That took the large write's longest wait from 0.3-0.7 s to 0.2-0.3 s, but on a still busier machine the test then failed 28 times in 42.

The cause was in admission. The first window of costly scripts goes out at full size, and took 0.5 to 1.2 s. The margin took that for the length of each later window, and refused the other loaders at 0.7 s.

**The obvious cure failed.** 82b0de58 measured the pace on first attempts too, and let the margin follow the shrunken window. In the simulator, three such pipelines then ran whole on cores 10 times too slow, where they had been refused at 6.
But of 200 clients with one costly script each, 77 then got neither a reply nor a refusal, where all had before. Doubt is worse than a refusal, so it was taken out again. Loaders on cores that slow are still refused early.

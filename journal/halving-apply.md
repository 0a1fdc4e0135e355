# Trying to halve what applying a write costs

Every node applies every write, so the loop's time for one bounds a cluster's rate. **The aim was 3 µs for 6, and 6,000 instructions for 11,000. We got 3% of the instructions, about as much of the time at best, and 60% fewer stalls.**
What this entry has to give is where the time is, and which ways do not get it back.

## Where the time is

A call-graph profile of the loop: one node of twelve, multiplexed at 75,000 a second, a development build, 8,800 samples. The loop took 10.7 µs a write.

| share of the loop, with what it calls | |
| --- | --- |
| plain writes | 37% |
| of which `ZINCRBY`, a fifth of the writes; `SET`; `HSET`, `HINCRBY` and `INCRBY` together | 11; 3; 4 |
| of which committing; evicting; prefetching; this node's own replies and snapshots | 4; 3; 3; 3 |
| disk reads for writes: finding, submitting and installing them | 22% |
| the prepare stage, of which lookaheads are 3 and dry runs 1 | 10% |
| the general path, which is the trades, 5% of the writes | 5% |
| receiving and decoding entries | 4% |
| the rest: its own connections, sockets, offers of cold records | 22% |

Copying records has about 9%, spread over these rows. That includes the copies that a change of size forces anyway. No function outside the kernel has over 4.2%, and a node with a backlog has the same shape.

So three of our suspects were innocent. **The trades** cost nearly three times as much as other writes, but half of that or more is the commands and Lua, which a plain path would run too. Restoring Lua's heap is 0.5%. **Sweeps** do not show in these runs of under a minute.
**Undos, charges and the fingerprint** have about 3%, so a new behaviour with one price for a write could save 2% at most.

## What a prefetch costs

A bare program did 145 ns of arithmetic for each item, and read random places in 160 MB. These are ns added to each item, as medians of seven.

| places, and lines at each | pages | no prefetch | each item's, two items early | four items' at once | 32 items' at once |
| --- | --- | --- | --- | --- | --- |
| 1, 1 | 4 KB | 332 | 146 | 61 | 32 |
| 1, 1 | huge | 152 | 0 | 2 | 37 |
| 3, 4 | 4 KB | 953 | 194 | 282 | 425 |
| 3, 4 | huge | 601 | 48 | 288 | 499 |
| 1, 14 | huge | 253 | 71 | 192 | 231 |

Past a dozen lines in flight, each prefetch stalls the core for 15 to 40 ns. And one that misses the TLB stalls it for the whole walk, which only a burst can overlap. The two pull in opposite directions.

## What was tried

The machine was shared, with a load of 60 to 80, and separate runs told nothing. So a patched development build drew a setting for each 1,500 to 3,000 writes, some hundreds of times in a run at 60,000 to 70,000 a second.
The figures are the applier's busy time for a write, about 5.7 µs, as trimmed means with standard errors. Each is of one run unless it says otherwise. No profile-guided build was timed.

| change | µs a write | |
| --- | --- | --- |
| **Spread the prefetches out.** Cells, headers and values go in three stages of four writes, and transactions work off a queue of lines, eight at a time | **+0.34** ± 0.11 | Taken out: "Prefetch a write's records a few lines at a time, while the writes before it run". The stalls on values went, and those on page walks took their place, since the index and the lists lie in small pages |
| **Fetch the leaves that a lookahead found,** with the keys, just before they are written | −0.09 ± 0.06, and −0.09 ± 0.05 | Kept. It is at the edge of what we can see, and [a like trial](cheaper-commands.md) on a processor with twice the cache saw nothing |
| **A lookahead for nearly every write** to a large collection, once such writes have met a cold page | +0.04 ± 0.06 | Kept: stalls fell from 11.5 to 4.6 in 10,000 writes. It was timed without the credit, of which a lookahead now takes a 64th |
| **End a returned snapshot before the next write,** and not with the entry | −0.09 and −0.01, ± 0.1 | Kept: old versions fell from 0.36 to 0.27 a write. On the node that took eleven writes in twelve they fell from 0.96 to 0.65, and its time by 0, 4 and 6% in three runs |
| **Send replies right after this node's own writes,** so that their snapshots come back sooner | +0.07 and +0.03, ± 0.1 | Taken out: "Send the snapshots of reads between writes right after this node's own writes". It spared 0.03 to 0.07 copies a write, and cost a waking for each entry. It was tried on two and four busy cores, and not on eight idle ones |

One more run switched nine existing prefetches independently, each ± 0.05:

| without | |
| --- | --- |
| the next free cell of a size | 0.00 |
| a value past its first 256 bytes | −0.01 |
| an operation's bytes past the first 64 | −0.05 |
| an item's places in its queue and among the changes | +0.05 |
| an inner page's separators, in a search; in a lookahead | +0.12; +0.04 |
| the name and the value's start, in a lookup | −0.07 |
| a key's lock and its place among the recent changes | −0.05 |
| and with the first 2 KB of each leaf's parent as well | +0.02 |

**So prefetching is at its end.** A line costs about the same whether it is asked for early or late, and only touching fewer lines can gain.

Instructions, by `tools/counts.py` in batches of 32. These were not timed.

| change | before | after |
| --- | --- | --- |
| A plain write is checked once, and later read without checks | 655 | 449 |
| A command's name is compared as one word, for reads too | 124 | 45 |
| The queue of operations lies in blocks of 64: allocations a write | 0.73 | 0.42 |
| One `ZADD` or `ZINCRBY` sets up no batch: allocations, with the row above | 2.92 | 0.61 |
| **the game's writes,** with all but the earlier end of snapshots | **10,898** | **10,606** |

## Not built

- **Undos in place of old versions.** A write would edit in place and add its undo to a ring, and a reader on a snapshot would take the latest record back. But pages pass between keys, and drops and large writes have no undos, so it needs a way back to real versions while readers run.
  We put it at 500 lines beside the present mechanism, for 0.4 µs. The count of 0.36 old versions a write came later, and halves that.
- **Applying by key on several threads.** The commands are a fifth of the loop, and half of that is `ZINCRBY`, mostly on one key. The index, the queues, the list of changes and the heap each have one writer. So other threads could take a tenth, and the loop would install their copies.
- **Decompressing and decoding on another thread** would take 3% off the loop.

## Wrong guesses

- **That a bare program's finding would carry over.** We chose stages of four from the table above, and expected 0.3 µs. In the node even items mostly waited for page walks.
- **That multiplexing clients keep a snapshot alive all the time,** so that every write copies. A counter showed one write in three.
- **That some part would stand out** once the profile had call chains. Halving needs every row of the first table halved, which is the prototype's design: a cache in shards with no transaction, no old versions and no trees made of records.

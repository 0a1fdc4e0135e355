# A refused write keeps its draw

**The problem.** A write [keeps its seed](bugs/costly-draws-are-drawn-again.md) through all its tries, but lost it when it was refused. Under overload costly work is refused first, so a client that sent it again drew until it drew something cheap.
On simulated time 200 clients each made one even draw whose win is costly, and sent it again until it was answered. 19 won.

**Why the refusals themselves must be biased.** A script's cost shows only when it runs, and may depend on the draw in any way. Take N calls that arrive together, half of which prove so costly that only K fit in the 2 s within which each must be answered.
Then N/2 - K costly draws are refused. For the answers to be a fair sample, all but K of the cheap ones must be refused too. But at the moment when a cheap call has run, the node cannot tell this crowd from one in which every call is cheap, unless it holds each call's effect back until all beside it have run,
or runs the calls of one script strictly one after another, stopping all at the first costly one. Either makes every cheap call in the cluster wait for other clients' costly ones, which admission exists to prevent. So what can be had is that a refusal does not *end* a draw.

**The choice.** A resent write draws with the same seed. Then each draw that is made stands in the end, and no sample is taken at all.

- A script under `ONCE` has a seed made from the cluster's id, its own id and its number. That needs no memory, and holds on any node, which matters because the wrappers go on to another node after `TRYAGAIN`.
- For any other write, the node that refuses it keeps the seed under the write's fingerprint, and gives it to one equal write. If that comes from another client, the draws of all together are still fair.
- A seed ends a minute after its first refusal. Else a draw that can never run would refuse a client that repeats one call for ever.
- Cheap draws that are refused are kept too. Keeping only costly ones would favour those.
- A survey that has been left is now taken over only by the write with its seed. Before, any equal write took it, which would now use one seed twice.

| also weighed, not built | why not |
| --- | --- |
| Seeds from a write's bytes and a replicated count of its runs | It holds on every node, but needs a count for every distinct write for ever. Shared counts are moved on by the cheap draws, which is the old bias |
| Announcing a refused seed in the log | The resent write can overtake the announcement, and two nodes can claim one seed unless the table is replicated state |
| Answering `INDOUBT` and running the write later | A client without `ONCE` would then run it twice, and the queue has no bound |

**Measured.** In the same test no resent call now loses, so the wins are those of the first draws, within 25 of 100.

**Cost.** A script under `ONCE` is about 16 bytes longer in the log. At first its seed came from the cluster's id, which `INFO` shows, so a client could pick a lucky number. It now comes from a secret in the checkpoint. While a node holds unclaimed seeds, it hashes each write's arguments. No logged operation changes its meaning.

**What stays.** A plain write that is resent to another node, or never, loses its draw. So does a read, which has no effect.

**Tests.** `CrowdedDraws.ACostlyDrawThatIsRefusedStandsWhenItIsSentAgain`, which gives the 19 without the fix, and `KeptDraws.*`. The first replaces an expected failure that asked for fair answers with no resending, which the argument above rules out.

**An experiment bears that out.** Of 200 even draws that arrive together, 11 won, 107 lost and 82 were refused. When the node was told to queue every call as if it had drawn the costly way, 12 won, 12 lost and 176 were refused.
That is fair, but it answers a fifth as many, and needs the worst cost of a script before any call has run. It was not kept.

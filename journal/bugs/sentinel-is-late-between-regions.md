# Between far regions, sentinels were late to name another node

Found by: a tester of the clients' ports (a model), on the real system.

**How it showed.** With every replica's words delayed by 0.3 s, another node was named 7 to 12 s after a kill, where 3 are promised.

**Cause.** [A death is found out through the log](../one-node-to-a-client.md#who-is-up), and every step waited for the one before: a barrier, six probes, the verdict, and then a probe of the heir and its answer.
That is ten rounds of the log, of 0.6 s each there.

**Fix.** Only two rounds are left in sequence, that of the first probe and that of the verdict.

- The likely node is probed beside the barrier, not after it.
- Probes go every 250 ms, whether or not the one before has come back. One counts only if it was applied 200 ms after the last that counted, so those that a stall has heaped up count as one.
- The other nodes are probed when the third probe is *sent*, so the heir has answered by the time of the verdict. Between regions a healthy node gets three probes too. So only a client's question spreads, or the nodes would probe each other for good.
- A node counts only its own probes. With several askers out of step, a slow log's probes would otherwise add up to six before any answer could come.
- If a probe takes over 0.85 s, which no allowed distance explains, each waits for the one before again. An overloaded log so moves no client.

The case now takes 2.5, 2.6 and 2.5 s. No note's format changed.

**A wrong guess.** We had first counted that probes by the clock would still leave over 3 s, and given up. That count kept the barrier in front and the heir's answer behind.
We also designed a verdict that is void if an answer overtakes it, which saves no round at these distances and needs a new note.

**Tests.** `Locator.ADeathIsFoundOutInTimeThroughADistantLog` failed from 400 ms on without the fix. `Locator.ASlowLogMovesNobody` guards the other side, and held before too.

**Cost.** Where a round of the log takes over 250 ms, every node answers about twice a second while anybody asks or listens. With a round just under 0.85 s, a node whose own is 0.4 s longer passes for down, where it once had five rounds.

**What is left.** A subscriber's `+switch-master` follows a fresh inquiry, which is two rounds later.

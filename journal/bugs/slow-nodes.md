# Writes wait only for a large share of the nodes

**The problem.** On twelve machines, one node with 30% of a core gave the others' multiplexed clients a p99 of 4.8 s, and `status` said that all was well. Any serving node whose lag grew could hold every busy node's writes for a second,
again and again. Because they waited, it kept its lease, so it never stopped asking. A dead node costs nothing.

**What was built.**

| choice | other option | why not |
| --- | --- | --- |
| Writes wait if over a third of the members lag (`Throttle`) | a third or more | one node of three, or one zone of three, would hold the rest |
| | a majority | half of the nodes could drop out, and their clients would overload the rest |
| Nodes that are out as too slow say so each second, and count toward the share | count only serving nodes | an overload would take the nodes out a third at a time |
| Only a serving node's strain starts a hold | any that counts | two broken machines of five would hold the others for ever |
| Heavy writes' turns and crowds of costly writes wait for fewer nodes, within 3 s that come back at a twentieth of real time (`StragglerBudget`) | never | one node with a cold cache, or [a busy hardware thread](crowd-outruns-a-slower-node.md), would lose its lease to one burst |
| A node whose lease ends through lag stays out until it has kept up, for longer after each relapse (`Probation`) | longer than 10 s | a mended node should serve within the 15 s of a recovery |
| It serves as soon as its lease allows if no other node is seen to write, or a large share lags | always wait | the last node, or an overloaded cluster, would be out for longer than before |

The other options were reasoned about, and not built. A node that keeps up only while it has no clients still comes and goes, but stays out for 10 s each time.

**Measured** with the cases `outages/slow-node*` and `throttled-node*`: five nodes and three replicas on three cores of a machine with a load near 100. These are medians of three turns. The old program was not run beside it.

| one node of five | bystanders' p99, and with it dead | the loader's writes a second, and with it dead |
| --- | --- | --- |
| disk reads of 100 ms | 77 ms, 54 ms | 273,000 and 292,000 |
| frozen for 75 ms in 100 | 94 ms, 66 ms | 285,000 and 373,000 |

**The cost.** A node at 0.3 of the others' speed used to keep its lease in a crowd of costly pipelines. Now it loses it once the budget is spent, so the test of that has two slower nodes of three.
In one simulated run the one slow node took 2,003 ms to refuse a write. Other work then changed the timing, and it was not traced.

**What is not part of the throttle.** The plan was to fold two more mechanisms into it.

- [Pleas](returning-node-never-closes-in.md) are what keeps the promise that one node recovers in 15 s under full load, and they are bounded already. A node that is out as too slow no longer pleads.
- [The slowest node keeps the sweeps](../slowest-node-keeps-the-sweeps.md) of a mass expiry. That holds back no client's write, and without it a sound node with a cold cache would lose its lease.

The throttle does not address [the refusals in crowds of costly pipelines](../headway.md#still-open-crowds-from-several-nodes), most of which come from bounces and not from holds.
With 16 pipelines of 200 scripts on three crowded cores, 65, 78 and 65% were refused before, and 75, 73 and 69% after. The two builds differ in other work too.

# Does this release drift from the earlier ones?

A search, which found no drift. It began with an unconfirmed report that `PFADD` gave another result than 0.2.0 under behaviour 1. Nothing of that comparison had been kept.

**Operation by operation.** An audit sees only what was written, and a charge decides an outcome only near a limit. So one small driver was linked against the libraries of 0.2.0, 0.3.0 and this release. It applies a stream of operations and prints, for each, a
hash of the reply, the units, bytes and records charged, the running sum of writes, and hashes of the catalog and the events. The streams had all types at all sizes, transactions with watches, `ONCE`, scripts and functions, deadlines, sweeps, a full cluster and lowered
limits, and the new program ran cold in half of them.

| compared | operations | differences |
| --- | --- | --- |
| 0.2.0 and behaviour 1 | 400 streams of about 2,000 | none in what is written; the rest are below |
| 0.3.0 and behaviour 2 | the same | only the events of flushes and swaps |
| both, on sketches alone, half of them damaged on purpose | 500,000 | none |
| behaviour 3, hot and cold | 209,000 | none |

| difference from 0.2.0 | why it is harmless |
| --- | --- |
| A full cluster says `OOM`, not `TRYAGAIN` | The wording; the operation is undone in both |
| `SCRIPT LOAD` costs a unit more, and 168 bytes if it fails | It is a whole operation, and far from any limit, unless a transaction that is at the limit holds it |
| Now and then, the bytes charged at the moment of passing the limit | Both passed it |
| One event for several flushes in a row | Events are not replicated |

So the report is not confirmed. A sketch's bytes do differ between behaviours, since from 2 on one register is raised in place, and a new cluster leaves behaviour 1 within milliseconds. Comparing two clusters would show that.

**Real clusters.** One old node and two new ones, one of them with a cache of 1 MB, took 65,000 such requests on three connections, once with each release. Half went through a script that folds its reply into a key. Then an empty new node
applied the whole log, and the old one was upgraded. Every audit agreed, and the digest was the same on all nodes at each stage.

**Sweeps change no answer.** 120 streams on hashes with deadlines ran with every sweep made at once, and with hardly any. All replies were equal.

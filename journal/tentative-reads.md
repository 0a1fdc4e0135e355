# A logged read gets one small try

**The problem.** [Some reads between writes go through the log](ranges-behind-removals.md), where they were treated as writes: each bounce raised the allowance. So `SET`, an `EVAL_RO` that this makes endless, and `DEL` held up every node for half a second, and then got `NOTRUN`.

| option | verdict |
| --- | --- |
| scripts wait again | That was 0.02 to 0.05 of 0.4.0's rate |
| pass scripts on trust | The endless one ends in doubt, with no fault |
| a small allowance, and a refusal past it | A read that is merely long would be refused, with its pipeline |
| **a small allowance, and then its own node runs it** | Chosen. The bounce has voided the writes behind it, and a read could already keep such writes out of the log |

The allowance is 8,192 units, four times what a short trial may use. The log's format is unchanged.

**A wrong guess.** The script still got `NOTRUN` after that. Alone it ran for 2.3 s, past the deadline of the write behind it, where 0.4.0 took 0.5 s. The limit had grown with the node's memory,
and the rule that stops a script which only computes held only for scripts that write. It now holds for the others too, unless `work-limit-units` is set.
An endless script that keeps calling commands may still meet the deadline first, and is then refused with what is behind it.

**What it costs.** `LPUSH`, `LTRIM`, `LRANGE` on one connection ran 141, 140 and 148 thousand times a second before, and 180, 138 and 129 after.

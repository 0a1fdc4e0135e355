# A script walked a cold chain while all writes waited

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

On a disk of 5 ms, a script walked a chain of 800 cold keys inside apply, and every node read them one by one for 4 s. There were many ways in:

- Another client switched the chain between the script's survey and its run (the case `admitted/path-changes-after-survey`).
- The script stood in a transaction with ordinary commands, or had 900 arguments, or declared 900 keys that did not exist.
- It declared the chain's own keys, which nobody read ahead if it was first in the queue.
- It called `RANDOMKEY` 800 times. Even with a plan that took 1 s, as the store lists four ranges at a time.
- A hundred scripts each walked 30 links. Scouting gave each up after 8.

## The cause

Apply allowed a *number* of records, summed from arguments, keys, steps and the plan, and a script could spend that number on any others.

The first fix gave plans a filter of names, and capped the sum. But names alone starve honest scripts: thirty workers that each pop 500 jobs all survey the same 500. So a kind of script that had left
its plan twice was held only to the number again, which was the old bug. Safety and progress hung on one knob.

## The fix

They now have one mechanism each.

**Safety is one rule,** `cache::Tether`: a request that may touch undeclared keys meets at most 32 records that its keys do not name, or with a plan, 96 that neither names. Scans count by the stretches that they cross, before
anything is read. The sums, the kinds that had strayed, and `Paths` are gone. Keys written since the survey do not count, as every node has just had them; else no scan of a live keyspace would end.
The filter is salted, or a chain could be built of names that it lets through.

**Progress is a turn in which all hold still.** A script that has left its plan calls for a turn. Each node says that it is ready and logs no more writes, so when the caller has applied all those words, the
state is the one that the script will meet. It is surveyed then, and logged as any heavy write. Nodes go on by their own clocks after 0.4 s, and none of this decides an outcome.

A script that seeds its draws with `TIME` takes another way even then, and at first could never run. It is now told the time of that survey, which lies between its sending and its reply.

Besides, a cold script's declared keys are all read at once, and scouts follow a chain for as long as the tether does.

| not taken | why |
| --- | --- |
| Count only what is cold | It differs between nodes |
| Run the script in rounds, with all unnamed records hidden, and bound the rounds | It bounds just the dependent reads, and needs no turn. But what every command does around a missing record would become part of the replicated behaviour |
| Let all nodes wait in the script for its own node's verdict, later in the log | Apply would depend on entries that a full backlog, a restore or a dead node may never bring |
| More rope on a faster disk | The slowest node's disk counts, and it changes |

## Tests and cost

`Admitted.*` has each way in, on simulated time. `WorkersThatEmptyOneQueueAllGetThrough`, `AScriptWhoseWayEveryOtherWriteChangesGetsThrough` and `KeysThatAreNewSinceItsSurveyDoNotUndoAScript` have the honest scripts.
`AdmittedCrowd` sends random commands on cold collections from many clients, and found nothing in 48 seeds.

Scripts that contend for over 100 undeclared records now run one at a time, in six rounds of the log each, and other writes wait for four of those. Twelve workers on three nodes took 150,000 cold jobs, 300 at a time, from a disk of 5 ms
in 15 s, where it had been 7.6 s (one run each, on two cores). Other writes waited 0.12 s at most, and 0.41 s when a node was killed; every job was done once. Batches of 50 needed no turn.

## What is left

The rule bounds one operation; [scripts-that-follow-each-other.md](scripts-that-follow-each-other.md) has the bound for many.
A plan lists 8 MB of names at most, and the rest are allowed without being read ahead.

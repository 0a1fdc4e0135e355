# A crowd of costly writes outran a node that was a little slower

One node is now [waited for only within a budget](slow-nodes.md).

Found by: CI, in `test_each_pipeline_runs_in_order_as_far_as_it_was_acknowledged[100-1-10000000]`.

**How it showed.** A hundred clients sent one heavy script each, and some got `INDOUBT`, though no member had waited for a core and no sync was slow. On a busy machine it repeated in 1 of 40 to 1 of 70 crowds,
and in 4 of 33 with pipelines of 50 lighter scripts. With one node slowed to a third, that node lost its lease in the first few crowds, and said `LOADING`.

**Wrong guesses.** A slow disk: it also showed with files in memory. A stall of the machine: stopping all members for 150 ms changed nothing.

**Cause.** Logging each attempt on all three nodes showed one taking 130 ms where the others took 50, most likely since its core's other hardware thread was busy, which the kernel does not count as waiting.
It fell 1.1 s behind and said so. `Pacer` then held back the others' *new* writes. But nearly all the work of a crowd is writes that have bounced and are sent again, and `Admission` sent those without asking it.

**Fix.** Each step uncovered the next.

1. Admission sends nothing costly while the pacer holds, and does not forget its costly connections meanwhile.
2. A node whose crowd has been waiting for a turn is not busy, so it ignored a strain, and then sent 0.4 s of work in the 0.2 s that it took to count as busy. A crowd now waits for any strain, for 1 s at most.
3. After a hold all recent delays are short, so the margin was 0 just when all nodes sent at once. In a crowd it is now at least 0.1 s for each other connection, up to 0.4 s.
4. A deep pipeline that the server had held back came to admission at 1.4 s, and went straight to the log. In a crowd such a late request now joins a queue, and one of over eight has the margin too.
5. A fast node that ran a heavy write heard no strain meanwhile, and sent its crowd in the moment before it read the next. A strain now lasts while entries wait.
6. The slow node's own margin ignored first attempts, which had taken 0.6 s to bounce. They count now, but only in a crowd: else lone pipelines on slow cores ran too few (`SlowCores.PipelinesOfCostlyWritesRunOrAreRefused`).

**Tried and taken out.** Not sending a request if four times the age of the node's backlog would pass its deadline. It changed no outcome: the late ones were sent just after a backlog had drained.

| Clients x depth; 50 crowds each, old and new side by side on a busy machine | crowds with a doubt, before | after | scripts run, before | after | a bystander's longest wait, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 100 x 1 | 1 | 0 | 104 | 140 | 1.2 s | 0.66 s |
| 100 x 50 | a node said `LOADING` | 0 | | 2,730 | | 0.75 s |
| 30 x 2,000 | 0 | 0 | 704,000 | 473,000 | 1.3 s | 0.96 s |

**Tests.** `OneSlowerNode.IsWaitedForInACostlyCrowd`. Simulated work took no time within a turn, so no node was ever busy and the pacer never held; a machine can now be made to pay for each look at its clock.
`Pacing.ACrowdWaitsOnAnIdleNodeTooButNotForLong`, `Margins.*` and `Admitted.InACrowdALonePieceOfWorkIsTriedToTheLastButNotAPipeline` have steps 2 to 4. The test that failed is unchanged.
`Margins.*` had expected no margin for a crowd after 3 s; it now expects that of a lone connection after a long delay, as a tester (a model) showed to be as strict.

**Left.** `OneSlowerNode` passes on 24 seeds of 24; before steps 5 and 6 it failed on 3 of 20. Deep pipelines of small scripts that never bounce are not known as a crowd, and on overloaded cores can still end in doubt.

**Cost.** A third fewer of a crowd's light scripts run before the rest is refused. A slow node now slows the others' crowds of costly writes, by up to a second at a time.

A tester of the fix (a model) measured a crowd beside a node at a fifth of its speed. About 100 scripts ran where 250 had, half were refused where a tenth had been, and plain writes waited 0.6 to 0.8 s in the median where they had 0.1.
The node lost its lease in 1 run of 5, against 5 of 5. That is the likely reason, not traced: a node that does not serve holds nobody back.

# The main job on a whole cluster

## The questions, written before any machine was borrowed

One node of twelve holds 50,000 pooled operations a second [for ten minutes](where-the-time-goes.md). Twelve such nodes, their generators and the log need some 50 cores and twelve disks, so one machine cannot show the whole.

1. Do twelve nodes of 2 cores and 256 MB, with 3 GB of data and three replicas, hold 600,000 operations a second for ten minutes? Do they keep the read limit on every machine on which a lone Valkey keeps it? If not, what rate do they hold, and what limits it?
2. With `local-reads`, do the ports that a Sentinel names reach nine tenths of the plain ports' rate, in three runs by turns?
3. What limits a killed node's return, which [took 6.3 s](twelve-machines.md) where the goal is 3, and the load, which took 126 s where the goal is 60?

That takes fifteen machines: one for each member, with each node's clients on other cores of its own machine.

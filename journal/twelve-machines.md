# Twelve machines

## The questions, written before any machine was borrowed

1. Loading 3 GB into twelve machines took 270 s, and 44 on one machine. Delay is not the cause: with 20 ms added to each sync, three local nodes load 200,000 players in 15.2 and 16.1 s, against 10.6 and 14.2, and their loops are busy applying.
   So is it the slowest machines' apply, the followers' links, or nodes that fall off the log and copy?
2. How many bare round trips does a write take at low load? The goal is two, and a sync.
3. How soon does a node serve that was killed at 50,000 writes a second, and started 8 s later?
4. What does a pooled operation cost a node of two cores when its clients are on another machine? Much of the gain from ordered sends needs them on its own.
5. Do the ports that a Sentinel names, with `local-reads`, keep up with the plain port there?

For a second sitting: how much sooner is the load over if new hashes and sets take one edit, and if a node with a backlog logs less?

# A node's recovery as a state machine

**The problem.** `Node` had an enum for the stage of replacing its copy. But what happened next also depended on some fifteen flags and a pointer to the next member function, which five files read and wrote.
Some states had no name: "not replacing" also meant "has not joined", and "has closed its copy after a tie". Only a whole simulated cluster could test a decision, and random faults seldom reach the rare ones.
In 300 seeds, nodes installed a copy 253 times and repaired one 75 times. None applied the log from its start, took back its own copy, or cut a replay short.

**The options.** Only the last was built.

| option | verdict |
| --- | --- |
| A `std::variant` of states, each with its own data, as in the Raft core | The reasons for a replacement, such as damage or too little memory, outlast several phases and a rejoining. Every alternative would carry nearly all the data. |
| A function from an event to a list of effects | Closing a store or starting a fetch calls back at once, so the order of decisions and effects matters. Queued effects would change that order, and the change could no longer be checked as below. |
| A class with the phases and all decisions, which calls a driver for I/O | Chosen. The driver's interface is wide, but its methods are a few lines each, and a test can record them. |

`Recovery` is that class. `MemoryBudget` and `Skipper` left `Node` with it. Transitions are not asserted against a table: a trim or an expulsion may come in any phase, and a wrong table would crash a sound node.

**How we know that nothing changed.** A seed replays exactly, so the programs from before and after the split were run on the same 299 seeds. The members' logs and the final fingerprints were equal line for line, apart from the wall clock's stamps.
That is a far stronger check than that the seeds pass. The rare paths rest on `recovery_test.cc`, which runs in a millisecond, and on the older tests of whole clusters.

**What is left.** `Node` still owns the tail, the disk budget (`room.cc`) and the backend for the server.

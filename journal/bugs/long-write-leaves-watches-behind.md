# A long write left healthy watches behind

Found by: a tester of the clients (a model). After a script of 2 s, with no fault, unwatched transactions got `EXECABORT` for a minute.

**Cause.** The table counted a holder's silence by the entries' times, while the script held up all nodes alike.

**Fix.** From behaviour 5, time counts only between the bounces of a transaction whose node has asked, and so has shown that it follows the log. Unasked, a holder is silent after 5 s. [It reports shorter outages itself](idle-outage-leaves-no-watch.md).

**Test.** `Watches.AWriteThatHoldsUpAllNodesMakesNoHolderSilentFromBehaviour5`.

**Cost.** The first transaction that meets a dead node's watch waits 0.7 s if it comes within 6 s of the death, where that was 1.7 s.

# A long write left healthy watches behind

Found by: a tester of the clients (a model). After a script of 2 s, with no fault, unwatched transactions got `EXECABORT` for a minute.

**Cause.** The table counted a holder's silence by the entries' times, while the script held up all nodes alike.

**Fix.** From behaviour 5, time counts only between the bounces of a transaction whose node has asked, and so has shown that it follows the log. Unasked, a holder is silent after 5 s. [It reports shorter outages itself](idle-outage-leaves-no-watch.md).

**Test.** `Watches.AWriteThatHoldsUpAllNodesMakesNoHolderSilentFromBehaviour5`.

**Cost.** The first transaction that meets a dead node's watch waits 0.7 s if it comes within 6 s of the death, where that was 1.7 s.

## Again, after a write of over 6.6 s

Found by: the same case, on a machine so busy that its script took 7.7 s.

**Cause.** The 5 s are log time too. Nodes that one write holds up keep logging vouchers, so log time goes on, and the call lies behind that write in the queue. Its answer came after the 1 s until the call, the 5 s and the 0.6 s that are forgiven.

**Options.** The holder cannot send notes meanwhile, since none gets through. A longer time would move the limit, and make a dead node's minute begin later. But the vouchers already show that the holder is there.

**Fix.** From behaviour 6, each strain from a holder puts off its 5 s. A transaction that waits for its answer still finds it silent after 0.7 s, so a node that lags alone is treated as before when that matters.

With the work limit raised, so that the script took 12 to 15 s, 0.6.0 and the build before this gave `EXECABORT`, and the transaction now runs (once each).

**Tests.** `WatchLeftBehind.IsNotOneWhoseNodeWasHeldUpWithAllOthersByAWriteOfManySeconds`, which fails without the fix, and `WatchesOfBehaviour5.AHolderThatLagsIsNotSilentFromBehaviour6UntilItStopsSayingSoOrIsAsked`.

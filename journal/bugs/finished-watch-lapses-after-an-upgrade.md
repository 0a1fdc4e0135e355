# A finished watch lapsed after an upgrade from 0.4.0

Found by: a tester of the clients (a model). A reply to `EXEC` was still unread 78 s after the last node was upgraded. Its node was killed, and the resend ran a second time.

**Cause.** Nodes stopped repeating [their announcements](strict-port-unguarded-in-upgrade.md) once the log had a watch table. But the table takes over only watches that are not finished.

**Fix.** Those that are finished are repeated until they end.

**Test.** `AnnouncedWatch.ThatIsFinishedGuardsHoweverLongAgoTheUpgradeEnded`.

**Cost.** Transactions that write on the strict and cluster ports go on waiting for a barrier, until each connection that made a check-and-set during the upgrade has closed or made another.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.

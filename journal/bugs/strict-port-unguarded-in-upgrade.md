# The strict port had no guard during an upgrade from 0.4.0

Found by: a tester of the clients (a model). With one node still on 0.4.0, a transaction whose connection had broken overwrote a change, through an upgraded node's strict port.

**Cause.** Without the table, only the cluster port announced its watches.

**Fix.** Both ports now announce them by address too, in notes that older nodes pass over. These say when a watch is finished or left behind. A transaction that meets another node's watch waits for that node to answer a ping.
When the upgrade ends, open watches move into the table.

To announce the strict port's watches by slot would have taken two lines. But those notes have no address, and discard while nothing is broken.

**Test.** `test_the_strict_port_guards_what_is_left_behind_and_nothing_else`.

**Cost.** During that upgrade, each transaction on the strict port waits for a barrier, and a watch left behind discards one on each connection even if no key has changed.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.

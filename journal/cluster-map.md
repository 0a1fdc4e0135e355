# The cluster map, and a client's own writes

## The problem

A node shows a write to all its own connections at once, and to other nodes' a moment later. Two set-ups that we recommend moved a
client between nodes without its knowing. A pool behind the shipped HAProxy missed its own write 22 and 104 times in 10,000
logins, and cluster-mode clients did just as slots moved. Both now have tests that pause the reader's node across the write, and
fail on 0.2.0 at the first try.

## HAProxy

`balance source` keeps a machine on one node, but not through a failover, and with HAProxy beside each application all traffic comes
from 127.0.0.1 and would go to one node. So the shipped file names strict ports, and the shipped settings open one.

## Cluster mode

Waiting until all nodes in a map have applied what was acknowledged before it was asked for is not enough. A write sent by the
old map can be acknowledged after the new map has arrived. So reads are strict for 7 s after any map is asked for: the time
for which it may be given, plus the longest lag of the node that gives it, the longest write, and the longest staleness.

Naming strict ports in every map was simpler, but costs every read a barrier for good, and does nothing where there are none.

# One window of writes for the whole cluster

Found by: a run on 250 machines.

**The problem.** [On 250 machines](../hundreds-of-machines.md), 148 nodes lost their leases in the same second of a bulk load. Each could have 1,024 writes in flight, so together they logged 256,000 before any could
hear that another lagged. A node applies some 100,000 a second, and a lease lasts 2 s. [The throttle](slow-nodes.md) cannot take back what is logged.

| option | verdict |
| --- | --- |
| An equal share of 16,384, with no floor | One loader among 250 nodes would get 65 writes a round trip. Not built |
| Share among the nodes that were seen to write | All look idle when they start at once, as loaders do. Not built |
| **An equal share, plus as many as the node had applied in the last 0.2 to 0.4 s** | The sum is 16,384 and what is applied in that time, however many nodes load. It needs no message |

In the simulator, with 64 nodes (`LargeCluster.*`). In the first row the nodes are slowed, so that they stand for hundreds.

| | before | after |
| --- | --- | --- |
| 1,024 writes through every node at once | 67 leases lost, and 6,199 of 65,536 writes not acknowledged | none, and none |
| 10,000 writes through one node, where one write takes 50 ms | 473 ms | 576 ms |

The second row is the cost: two more round trips at the start of a load. Up to 16 nodes nothing changes. It has not been run on many machines. Each connection may still have 16 writes in flight,
so thousands of loading connections can pass the window.

## Checked again

With 64 short pipelines through each of the 64 simulated nodes, no lease was lost. A hard cap of 64 writes past the window changed nothing in that run, so it was not kept.

On real processes, 40 nodes shared four cores of a machine with a load of over 50. In two of four loads of 12 s some nodes lost their leases, and each deep load left about 19,000 writes in doubt. We did not trace that.
By reading, the fixed sum of 16,384 is most of a second's work for such nodes, so it would have to follow their pace. `tests/open_bugs/test_bulk_load.py` has that load.

# Look-ups of one lost name kept members from dialling any

Found by: a tester of the replicas (a model), as `replicas/lost-name-server-blocks-all-dialling`.

**How it showed.** A replica was lost together with its zone's name server. A restart of another then stopped service for 19 s, in place of 0.8.

**Cause.** Each redial began another blocking look-up in one pool of 8 threads, so the lost name soon held them all. An exit waited for them too.

**Fix.** An address has one look-up at a time, on a thread of its own that nothing waits for. If it takes over 100 ms, or no name server answers, the dial goes to the addresses that were last found.
A name server's denial forgets those. A stale address is safe, since a link is checked for its cluster and for the name of its peer.

| also weighed | why not |
| --- | --- |
| Sharing look-ups within the pool | A lost zone with nine members fills it again |
| `getaddrinfo_a` | glibc gives it 20 threads, which is the same fault |
| c-ares | It passes over the machine's name service switch |

**Cost.** Where look-ups take over 100 ms, the first dial after a host has moved goes to its old address.

**Tests.** `Resolving.NamesThatHangDelayNoOther` and `TheLastAddressServesUntilANameServerDeniesIt`. They test a new class, so only the case and a test of real processes, which they replace, were seen to fail.

# Look-ups of one lost name kept members from dialling any

Found by: a tester of the replicas (a model), as `replicas/lost-name-server-blocks-all-dialling`.

**How it showed.** A replica was lost together with its zone's name server. A restart of another then stopped service for 19 s, in place of 0.8.

**Cause.** Each redial began another blocking look-up in one pool of 8 threads, so the lost name soon held them all. An exit waited for them too.

**Fix.** An address has one look-up at a time, on a thread of its own that nothing waits for.

**A wrong turn.** At first, a look-up that took over 100 ms or failed gave the addresses that were last found. That seemed safe, since members check each other's cluster and name. But tools dial through the same code.
A tester of the fix (a model) moved the name of an export's target: the export went back to the old server, and said "has every write". The guess is gone.

| also weighed | why not |
| --- | --- |
| Sharing look-ups within the pool | A lost zone with nine members fills it again |
| `getaddrinfo_a` | glibc gives it 20 threads, which is the same fault |
| c-ares | It passes over the machine's name service switch |

**Tests.** `Resolver.NamesThatHangDelayNeitherOthersNorItsEnd` and `ANameThatHasMovedNeverLeadsToItsOldAddress`. Neither was run on the faulty code. The tester's script and `test_a_name_that_cannot_be_looked_up_delays_no_other` were seen to fail.

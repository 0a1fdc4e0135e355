# Between far regions, sentinels are late to name another node

Found by: a tester of the clients' ports (a model), on the real system.

**How it showed.** With every replica's words delayed by 0.3 s, another node was named 7 to 12 s after a kill, where 3 are promised.

**Cause.** [A death is found out through the log](one-node-to-a-client.md#who-is-up): a barrier, six probes and the verdict, each after the one before. There a note takes up to 0.9 s.

**Not fixed.** Sending the probes by the clock would leave a barrier, one probe, the time for a healthy node's answer, and the verdict. By our count that is still over 3 s.
It would also declare healthy nodes down whenever a loaded log takes over a second. It takes probes that do not go through the log.

**Test.** `Locator.KnownFaultADeathIsFoundOutLateThroughADistantLog` is expected to fail.

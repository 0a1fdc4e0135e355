# A script's arguments were copied with no charge, and killed every node

Found by: a tester of memory (a model), on real processes in cgroups of 256 MB.

**How it showed.** A script of 200 bytes passed one string of 1 MB 300 times to `XADD`, `BLPOP` or `XREAD BLOCK`. All three nodes were killed, and again at each restart.

**Cause.** A script's arguments are views of its strings, so the limit on requests does not bound their sum. `XADD` encoded them all before it looked at the size. The blocking commands copied their keys for a wait that never happens in a script.

**Fix.** `XADD` adds up the sizes first, and nothing is noted for a wait inside a script or transaction. No outcome or charge changes, so this also gets a node past such an entry in an old log. The tester tried 53 other forms of commands, which stayed within the bound.

**Tests.** `HeldMemory`, with `XaddOfOneStringManyTimes`, `BlockOnOneKeyManyTimes` and `XreadOfOneKeyManyTimes`, seen to fail.

# Chains of scripts left a slower node behind

**Found by** an engineer (a model), in simulation: see [scripts that follow each other](scripts-that-follow-each-other.md). A node whose disk took 20 ms, beside others with 1 ms, lost its lease under pipelines of scripts that each name the next one's cold key.

**Cause.** Every node found each link only after reading the one before. Earlier tries slowed the sender, which hears too late.

**Fix.** The sender has run those scripts, and so knows their keys. It keeps the latest 64 to 128 KB of such names, and logs them as a *trail* when another node says that it is falling behind. That node sees the trail as it receives it, long before its turn, and reads the records side by side. A trail is a place, which older releases pass over.

**Cost.** A node notes each undeclared record of its own scripts (not measured). While any node lags, those names are in the log once.

**What stays.** The sender itself still waits for each link, up to the bound on links in the log.

**Test.** `ColdWork.EndlessChainsOfScriptsDoNotLeaveASlowerNodeBehind`, which was an expected failure.

# A node that waited to be admitted counted as having no copy

Found by: a tester of copies (a model), on real processes.

**How it showed.** After a tie and a choice, an empty node waited for the only other one, whose machine had crashed. A replica was down. If that node returned up to 0.15 s before the empty one next looked at its peers, the empty one served what the log gave, and not the chosen data.

**Cause.** A node that had not reported yet was taken to have a copy only if it had been admitted. After a reboot a member has to be admitted again.

**Fix.** A node that has not reported may have a copy, whatever its seat says.

**Test.** `TwoNodes.NorWhileItsNodeWaitsToBeAdmittedAfterAReboot`.

# Overwriting very many small keys is too much work

Found by: the author of [large jobs](large-jobs.md) (a model). It is still open.

**How it shows.** In 256 MB a script that overwrites much over 300,000 small keys is refused, though Valkey does it in under a second.

**What was tried.** We hoped that the charge, about 346 bytes a key, was too high, and measured a real node. Overwriting 250,000, 290,000 and 320,000 keys raised its peak by 97, 101 and 104 MB, or 325 to 390 bytes a key, against a limit of 96 MB. So a lower charge would break the bound on memory.
The notes of each change would have to go to the overflow file, as values do. That was not built.

**Test.** `Admitted.KnownFaultOverwritingManySmallKeysIsTooMuchWork`, in 64 MB.

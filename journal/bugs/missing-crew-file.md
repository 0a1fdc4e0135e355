# A missing list of the crew passed for an empty one

Found by: a review (by a model), as what was left of [an earlier fix](damaged-crew-file.md).

**How it showed.** By reading: a replica whose file `crew` is deleted, and which then wins a recovery, forgets the dropped nodes and trims without them.

**Cause.** Directories of older releases may rightly lack that file, and `base` can take no further field, since those releases must still open it.

**Fix.** A base that needs the lists spells its version in two bytes. Older releases read the same number, and write one byte again. A list that is missing beside such a base is damage, so the replica copies the log afresh.
An older release's base is written anew at the first start. A marker file was turned down, since it can be deleted with the rest.

**Cost.** Up to two more small files are written, once. A file that was deleted before the upgrade still goes unnoticed, so leaders go on naming the dropped nodes to a restarted replica.

**Test.** `Crew.NorIsAMissingOne`.

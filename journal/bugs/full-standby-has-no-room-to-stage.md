# A full standby has no room for a key that is sent again: still open

Found by: an engineer (a model), by reading; then shown on the real system.

**How it showed.** A cluster and its standby had `--disk 256mb`, and were full. A write to a field of a hash of 40 MB reached the standby after the field's deadline, so the export sent the hash again, and ended with `OOM`. Once data had been deleted in the cluster, a new run mended the hash.

**Cause.** A large key is [staged beside its old value](export-deletes-before-it-replaces.md), and the export may use only [a sixteenth more](full-standby-is-stuck.md) than a full cluster has.

**What was weighed.** None of these was built.

| option | |
| --- | --- |
| Delete the old value first | A region that is lost meanwhile then loses the key's old contents, which staging is there to prevent |
| Leave the key in doubt, and follow on | The standby would have a wrong value for as long as it is full. The bookmark's exact position would stand too, so once the log is trimmed no later run could resume |
| Send only what differs, in place | It needs no room, but a comparison for each type of value. It is the way to go on |

**Since 0.7.0** the standby is in [import mode](../export-uses-import-mode.md), so a late write costs no copy (`test_so_a_full_standby_needs_no_room_for_it`). It still does if the export was killed, and the deadline passed before its next run began.

**Test.** `test_a_full_standby_has_room_for_a_key_that_is_sent_again` is expected to fail.

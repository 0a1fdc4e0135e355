# A new backup followed a rebuilt log into another history

Found by: a tester of the operator's tools (a model), on the real system.

A new `backup --follow` took its snapshot at position 36 of an idle log. The log was lost, and rebuilt from position 16. The backup went on from 37 of the new history, and ended with 0. Its restore had the 20 writes that were given up, and none of 100 later ones.

The log turns away a reader whose last entry it does not hold, and a resumed backup reads its last entry again. But a new one began behind the log's end, so it had read nothing that could be contradicted.

It now reads the entry before its first too. A sibling is closed with it: a snapshot can be ahead of the entries read so far, or come from a node of the other history. Its own stamp is now compared with the entry at that position, whichever of the two arrives first.

Test: `test_a_new_backup_of_an_idle_log_does_not_follow_it_into_another_history` in `tests/test_backup.py`; the sibling has none. A new backup of an idle log can take half a second longer.

Found in review (by a model, by reading): if the rebuilt log was still shorter than such a snapshot when the backup was stopped, the comparison never came, and it ended with 0. It now has to read as far as its snapshot. That has no test either, as the log must be lost in the half second by which a reader lags.

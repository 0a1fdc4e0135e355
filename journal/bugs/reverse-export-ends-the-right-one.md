# A mistaken export from a standby ended the export to it

Found by: a review of the tests (by a model): one of them asserted this outcome.

## How it showed

A cluster was still empty, and its standby had a stray key. An export was started from the standby back to it. The right export ended with "writes would go round", and the wrong one went on.

## The cause

The new export wrote its bookmark before it knew anything of its source. It took a bookmark in its copy for a running export only if that was the only key.

## The fix

Before its first write to an empty standby, an export looks for that one's bookmark in its own data. If that is there, it follows the log for 3 s, in which a running export writes it. The guess by the number of keys is gone.
If the other export is paused for that long, the earlier guard still ends one of the two.

An export now also asks only a node that serves for its cluster's id and behaviour. One that had not joined yet told neither, and the connection went on without them. That was found by reading, and has no test.

The cost: the way back from a standby starts 3 s later. A first export to a standby claims it after it has fetched its own copy, not before.

## Test

`test_nor_by_way_of_one_that_has_keys_of_its_own`, which now expects the right export to go on. What else it checked is in `test_a_first_copy_deletes_nothing_in_a_target_that_was_empty`.

# An export's last comparison took a large stream whole

Found by: a tester of the tools (a model), before any release had the [comparison](export-overlooks-other-writers.md).

## How it showed

A reader ran `SCRIPT LOAD` in a standby that held a stream of 70 MB. The export then ended with 1, "cannot be compared", and so did every later run.
With Valkey as the target, after `CONFIG RESETSTAT`, a stream of 100 MB took the export to 412 MB, past its `--memory 256mb`.

## The cause

Large values of every other type were read in pieces, but a stream was dumped, which a standby refuses at that size.
And a standby counted a stored script as a write, which made the export compare at all.

## The fix

A stream of over 1 MB is read by `XRANGE` and `XPENDING`, about 1 MB at a time. `XINFO` then shows that the target has no further entries, groups or pending entries.
A request that has only `SCRIPT` commands no longer counts in `applied_writes`.

An `EVAL` that stores a new script still counts, even if it only reads. That costs a comparison at the end, and no failure.

## Test

`test_large_streams_are_compared_without_a_dump` and `test_a_script_that_is_loaded_in_a_standby_is_no_write`.

# `restore --skip` gave later scripts another `TIME`

Found by: a tester of the tools (a model), on the real system.

## How it showed

A skipped script had called `TIME`. Later scripts of that millisecond stored times a microsecond earlier than they had told their clients, and the restore ended with 1.

## The cause

Each operation is told a microsecond more than the last that asked. That count is state, which the skip changed. It also decides whether a script runs at the time of its preflight.

## The fix

The rehearsal notes the count before each operation where it has changed, and the replay puts it back. The cost is a second temporary file, with a record for each operation that changed it.

## Test

`test_later_scripts_are_told_the_time_that_they_were`.

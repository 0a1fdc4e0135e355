# An export refused to resume, and spoke of a rebuild that never was

Found by: a tester of the connectors (a model), on the real system.

## How it showed

While clients only published, an export that was stopped and run again exited with "the log was rebuilt". So did one that shared its directory with `changes`. No release had this.

## The cause

[An earlier fix](changes-cannot-resume-after-messages.md) lets a follower start from a copy that is past its position, if nothing was written between. It then never reads the entry that the bookmark names, and took an entry that it had not read for another one.

## The fix

An entry from before the copy is checked against the log's list of rebuilds: it was given up if one of a later term began at or before it. Dropping the check would have let a target keep writes that were given up.

## Test

`test_an_export_resumes_from_a_copy_that_is_past_its_bookmark`.

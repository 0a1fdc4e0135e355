# An export deleted what it then had to send again

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A hash had 200,000 lasting fields, and a few that expired. The first region was lost, and the standby lacked 172,352 of the old fields for good.

## The cause

A key in doubt is sent again whole: `DEL`, and then its parts in transactions of 2 MB. A write to such a hash is judged by the first deadline of any field, so this happened all the time.
An effect that was too large for one transaction, such as that of a `ZUNIONSTORE`, also began with a `DEL` that ran long before the rest.

## The fix

A new value that spans transactions is built under another name, and renamed in the last (`src/tools/follow/batch.h`). One rule serves repairs and large effects, and it follows from the commands alone, so a run that resumes in the middle of a write finds the same staged key.
The bookmark names the staged key's database, so that one left by a killed repair is deleted.

| also weighed | why not |
| --- | --- |
| Repair only the fields in doubt | It would spare work, but mends only hashes, and each command would need two deadlines |
| Stage every key of a large write until its end | A script of 300,000 keys would end in 300,000 renames, again too many for a transaction. So such a write can still be there in part, and so can a key that it deletes early and fills again after other keys |
| Send no deadlines until the cut-over | A standby has no cut-over, and would keep everything for ever. So a target still drops a key whose extension arrives after its deadline |

The target now needs room for its largest key twice.

## Test

`test_a_standby_keeps_a_key_until_its_new_value_is_whole`, which looks at the standby before each transaction, and `Staging.*`.

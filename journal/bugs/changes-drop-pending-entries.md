# `changes` dropped pending entries of a restored stream

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A stream with 10 pending entries, 6 of them trimmed, was restored. Replaying the lines left 4.

## The cause

No command makes an entry pending that is gone. The effect left that to the export's repair, which `changes` lacked.

## The fix

The follower pauses after such an entry, and `changes` adds the whole key to its last line, from a checkpoint.

Spelling it right at once was proposed. But an import's later pieces add pending ids to entries that earlier writes brought, and recording may not read those. The cost is a checkpoint and the whole stream, in memory and in the output, for each such entry.

## Test

`test_changes_give_a_restored_stream_its_pending_entries_that_are_gone`.

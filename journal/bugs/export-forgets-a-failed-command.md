# An export said "has every write" after a command had failed

Found by: a review (by a model); a tester then showed it on the real system.

## How it showed

`SETBIT` passed the target's `proto-max-bulk-len`, and the export was killed before it read the reply. The next run ended with 0, and the key was missing.

## The cause

Redis goes on after a command fails inside `EXEC`, so the bookmark shows that a transaction ran, and only the reply that it ran well. The export took the one for the other.

## The fix

The keys and libraries of a transaction whose reply was not seen are stale, and are sent again whole. A resumed run treats all writes past the bookmark's last exact position so, which needed no new field.
That also mends a target after a command has met a limit, so it need no longer be emptied. A failure such as `WRONGTYPE` still condemns it, since somebody else has written there, and other keys may differ too.

Doubting only the commands that can meet a limit would be cheaper, but is a guess about another server. So each kill or broken connection cost a whole copy of the keys last written, however large, [which proved too much](standby-stalls-after-a-kill.md).

At first a lost reply only halved the transactions, which then grew again. A target that is too slow to answer large ones would so have lost a reply in every copy of a large key. They now stay small until no key is stale.
A key still has to get through with no reply lost: with 3% of them dropped at random, two of nine trials had not finished after a minute.

## Test

`test_a_command_that_failed_is_no_success_until_its_key_has_arrived`, and `test_a_large_key_arrives_at_a_target_that_answers_only_small_transactions`.

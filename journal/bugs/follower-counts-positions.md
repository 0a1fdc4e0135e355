# A follower could not resume at a position that the log still had

Found by: two testers (models), on the real system.

## How it showed

After 5,000 small writes and some hundreds of large ones, a killed export said that the writes "cannot be told". So did a feed that was killed after each burst.

## The cause

Copies were saved and thinned by positions, and at most once a second. The log is trimmed by bytes.

## The fix

A follower counts the bytes that entries take in the log, through restarts. At each quarter of the log it applies no more until it has saved a *lasting* copy, which stays while the log continues it. Other saves replace each other.
An entry's size in memory would not do: packed runs make it up to nine times larger.

A replica's spare segments count toward `--retain`, up to 64 MB. So the manual's rule of twice the pause was never true of small logs, and now names a least size.

## Test

`test_a_few_large_writes_after_many_small_ones_are_worth_a_saved_copy`.

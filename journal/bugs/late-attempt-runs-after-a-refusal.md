# A wrapper ran a write twice after `NOSCRIPT` or `OOM`

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

By reading the wrappers, and then behind a proxy that holds a request back. A registered script's first `EVALSHA` goes to a node that is cut off, and ends in doubt. The next node answers `NOSCRIPT`. redis-py loads the script and calls it
again, under a new number. Then the first node is back in touch, its attempt lands, and the counter is 2. With `OOM` the caller was told that a write had no effect, which then had one.
An import did the same with a transaction that had met a full cluster, since it sends the halves under new numbers.

## The cause

Those two errors use up no number, so that the same one can be sent again. They speak for their own attempt alone, and the clients took them for the fate of the write.

## The fix

If one of them follows an earlier attempt, the client *withdraws* the number: it sends an empty transaction under it. If that runs, no other attempt can, and the error stands. If the number has been used, the client sends the write once more, for its reply.
If the withdrawal is refused too, a wrapper raises `GaveUp`. At first the wrappers did this for every error, and a review found that a user without
`@transaction` then got `GaveUp` for a plain `WRONGTYPE`, and for each script that was not loaded. Such a user now withdraws with an empty script.

Making the cluster remember those errors was rejected: the manual tells clients that the number stays free, a full cluster would have to store something for each refusal, and the first error would be the reply for good.

## Tests and cost

`tests/test_late_attempts.py`. An error after a retry costs one or two more round trips.

# A following import dropped late writes, or built on stale keys

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

The cases `operating/import-late-*` and `import-again-with-replace`. Each import said that the cluster had every write.

- `SET a paid XX` ran on the source before the key's deadline, and on the cluster after it. The key was lost.
- `LMOVE` from such a list, followed by `PERSIST`, moved the wrong element.
- A hash whose only field expired here lost its own deadline.
- With `--replace`, `RPUSH jobs` appended to a list that the source had emptied since an earlier import.

## The cause

The cluster expires keys by itself, and runs behind. The import guessed afterwards which writes had met an expired key, from their replies and from the
source's *present* TTL. A later write can change that TTL, so the guess was wrong whenever two writes were late. And it assumed that a key which
exists here exists there.

## The options

| option | |
| --- | --- |
| more special cases, by command | the third round of those |
| shift every deadline until the cut-over | sound, but readers see wrong TTLs, and a crash leaves them |
| ask `EXISTS` before every write, and fetch each key that is absent | sound and has no state, but fetches every new key, and a huge hash for each new field |
| **the same, only for keys that have a deadline on the source** | needs a set of those keys |

## The fix

The import keeps a hash of each source key that has a deadline on it or on a field, from the snapshot and from the stream. A write that builds on such a key is
tied to an `EXISTS`, and an `HPTTL` of the fields that it uses, in one transaction and so at one instant. A source sends `DEL` for a key that has
expired there before any further write to it. So a key that is in the set and absent here has expired too early, or was emptied; it is fetched, and so is whatever was made from it.
The set may hold too much, which costs a fetch, but never too little. The questions to the source, and the list of commands whose results were always fetched, are gone.

With `--replace` the set has all the source's keys. A write to a name outside it deletes the cluster's key first, and a `DEL` leaves such a name alone.

Reading for the same kind of fault found two more. After a restart of the source, the cut-over asked the *new* server where its writes end, got 0, and reported success;
offsets now count only with the stream's id. And a `DUMP` that failed inside its transaction was taken for a value.

## Tests

`tests/test_following.py`: the three shapes above, and seeded random writes that arrive late, with stale keys on odd seeds. 100 seeds of each mix pass against Valkey 9.

## Cost

10 to 20 bytes of memory for each key in the set. Catching up on 400,000 `INCR`s of 20,000 keys, one replica and one node on four busy cores, two runs each:

| keys | before | after |
| --- | --- | --- |
| without deadlines | 0.78 s, 0.74 s | 0.47 s, 0.48 s |
| with deadlines | 0.80 s, 0.75 s | 0.91 s, 1.70 s |

## What stays

Redis before 5 sends scripts whole. Only the keys that they declare are probed, and with `--replace` they stop the import. No such source was tried.

## A comparison that found nothing

The differential tests' generator wrote to a followed source, 60 seeds each against Redis 7.0 and Valkey 9. The cluster, and its export, differed from the source in a quarter of the first 24 seeds: consumers without
entries, a group's count of entries read, and a string's trailing zeros. That looked like our bug, and was not. A real replica of the source, compared in its place, equalled the cluster in every seed.

A source that is a replica can lack its primary's writes. If its link is down at the cut-over, the import now exits with 1 (`test_a_replica_that_has_lost_its_primary_is_no_success`).

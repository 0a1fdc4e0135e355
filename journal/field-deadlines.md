# Deadlines on hash fields

## The problem

Applications on Valkey 9 and Redis 7.4 expire single fields, and one such field blocked a whole import. A hash may have millions of
fields on disk, so giving one a deadline, renaming the key and deleting it must all stay small operations. Hashes without deadlines must not pay.

## Where the deadlines lie

Only the last option was built; the others were rejected by reasoning.

| option | |
| --- | --- |
| Beside each value, as in Valkey | The first deadline rewrites every field, or every hash pays a byte for each |
| In the database's expiry index, by key and field | `RENAME` and `DEL` would have to visit each field |
| In further sections of the hash's own tree, as a stream has | Small hashes would stay one record, but the fields need a prefix, which is again a rewrite |
| **A second tree, by field and by time** | The table stays as it is. A large sorted set already has a second tree, so copying and reclaiming needed no new code |

The key's body holds the earliest deadline. While that lies ahead, `HGET`, `HLEN` and `HGETALL` read what they would of a plain hash.
`HSET` and `HTTL` read one more record. A plain hash pays one comparison of its layout byte.

The key has one item in the expiry index, at the earlier of its own deadline and its fields'. A sweep that meets it removes up to 1,024
fields or 2 MB, and lists it again.

## Between a deadline and its sweep

Letting each write remove what is due was rejected: a million fields with one deadline would put every write on that hash over the work
limit. Expired fields are hidden instead. Their number is a rank in the second tree, so `HLEN` stays exact, and `HRANDFIELD` steps over their ranks. A
local read that meets a deadline which may just have passed takes its time from the log, as for keys.

A hash whose last field has expired exists until the sweep, some tens of milliseconds later, as it does in Valkey.

## Files

Redis and Valkey store these hashes differently, and neither loads the other's. Import reads both. Export keeps Redis 7.0's format until it
meets such a hash, and then overwrites the file's first nine bytes with Valkey's, so files without any load everywhere as before.

`import --follow` has the same hazard as with keys: a field can expire here before the source's extension of it arrives. So it asks
for the fields' deadlines before it moves them, and fetches the hash whole if one has none. The first deadline on a field of a huge hash therefore costs a fetch.

## Checked

24 seeds of 1,500 random episodes agree with Valkey 9.1.0 in replies and events. An earlier version of its source was a poor guide:
9.1 applies `NX` and `GT` to deadlines that have passed, and publishes `hset` and `hexpire` before `hexpired`. Following was run against Valkey 9.1 and Redis 8.8.

# Expiry

## The problem

A key is dead when log time has passed its deadline. That alone makes reads agree everywhere, but the record has to
leave the disk too, DBSIZE has to stop counting it within 2 seconds, and `expired` events have to be published. Redis
samples a table of deadlines in memory. We keep nothing in memory for each key, and at the goal sessions are renewed
20,000 times a second, most of them long before they expire.

## Options

Only the last was built. The others were ruled out by arithmetic.

| option | why not |
| --- | --- |
| Drop dead records during compaction | Nodes compact at different times, so DBSIZE and the count of stored bytes would differ between them. No events. |
| Scan all keys in a cycle | 40 million keys every 2 seconds. |
| An index that is always exact | A renewal removes one item from a random page and adds another: at 20,000 a second, that many reads of cold pages and rewrites of 1 KB each. |
| An index that is only added to | Free of reads, but it grows with writes, not with keys: an hour's lifetime at that rate is 72 million items for 1 million sessions. |
| **One item a key, moved lazily** | |

The key's header remembers the time under which it is indexed. A later deadline, or none, changes only the header. When
a sweep reaches the item, it deletes the key or files it again under its real deadline. So a session costs the index one
move a lifetime, however often it is renewed. `ALaterDeadlineTouchesNoIndexPage` checks that a renewal of a cold key
waits for one read only. PERSIST, and SET without a lifetime, keep the item as well, because `SET` followed by `EXPIRE`
is a common way to renew.

## What it costs

- The index cannot count the dead keys, since a due item may belong to a live one. DBSIZE looks at the due keys
  themselves, up to 2,048. Past that it
  waits for sweeps ([at first](bugs/expired-key-is-listed-again.md), only after a second). Inside a transaction that writes it cannot wait, and looks at them all, within the work limit.
- DEL of a key with a deadline reads its index page.
- An overwrite needs the old header, to learn whether it has an item or pages. So SET of a cold key reads the disk.

Finding an expired key changes nothing, even in a write. That keeps one rule for local reads and for the log.

## A wrong guess

The first sweep asked for all its 1,024 keys at once, and bounded only the bytes that it then deleted. But a cold record
has no size until it is read, so a thousand saved games of 300 KB with one deadline would have been 300 MB in flight.
That was found by reading, not by a crash. Cold keys are now asked for in waves of 16, 144 and the rest, and a wave is cut
short by the mean size so far.

## Reading first

On a slow disk each of those waves held up every write. A sweep is now run dry before it is proposed, so its keys are in memory
by its turn ([cold-keys.md](cold-keys.md#reading-before-logging)). [The figures of 0.2.0](main-job.md#tiering-in-020) have what a mass expiry costs other traffic.

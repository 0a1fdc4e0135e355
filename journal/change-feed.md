# The change feed

**The problem.** Leaving Lockstep meant stopping all writers for the length of an export. The log holds requests, not results: a `SPOP`, a script or a `SET NX` says nothing of what it did. So
`export --follow` and `changes` need the data as it was before each write.

## Where effects are made

| option | verdict |
| --- | --- |
| Nodes write effects beside the log | Any position could be served, and a follower would need no copy. But some node pays for each write all the time, on the loop that limits the main job, whether or not anybody follows. Not built |
| Translate each command from its arguments and reply, as Redis does | We counted about forty commands that need rewriting, and each new one could be forgotten. `SORT`, stored searches and sums of floats would need their results read back |
| Read each changed key after the write | **Unsound.** Reading is charged, charges decide whether a write bounces, and only the follower would pay them. It would drift from the nodes |
| **Each data type notes its own changes** | Chosen. Commands, scripts, `RESTORE` and sweeps need nothing, and most effects become blind: `ZADD` with the new score, where the client sent `ZINCRBY` |

The random test checks that recording changes no reply, charge or fingerprint, and that the effects build equal data.

One guess was wrong. We first gave `SETBIT` and a new HyperLogLog as the bytes that they wrote. That is right, but opaque to a reader. Patching a sketch would even be wrong, since Redis caches its count in it.
These and `BITFIELD` are now their own effect. `BITOP` and `PFMERGE` still give their result.

## Starting from the past

Nodes have only their latest data, so a follower keeps earlier copies of its own. One checkpoint is not enough: a consumer that crashes resumes from before the last line printed. Saved copies are hard links to the store's files,
one for each eighth of the retained log, thinned to about four. That needed the store to stop writing over its spare files. Linking while the store ran could catch a manifest's temporary file, which another follower
would later truncate, so the machine is closed for a save. That costs its cache.

A position from before a directory's first run cannot be served once the log has been trimmed. A backup's snapshot could stand in; that is not built.

Without some older copy it cannot be done. We ran `INCR a` and `DEL a` on two clusters, where `a` had been 1 and 7. The requests and the data afterwards were the same, but the feeds rightly gave `SET a 2` and `SET a 8`.
So nodes would have to keep a copy as old as the log's first entry, out of the disk that now holds data. That was not tried.

## Exactly once, into any server

Each transaction sets a bookmark key that it has watched. A killed export's last transaction may still be in the target's socket, and the new export's write to the key discards it. The same settles a lost reply, and
`INDOUBT` from a Lockstep target, so there is one path for both. One transaction is in flight, of up to 2 MB. A refused one is halved, which finds a small standby's work limit.

## The target's own expiry

`SET k PX 1000` and `PERSIST k`, sent two seconds late, leave nothing.

| option | verdict |
| --- | --- |
| Send no deadlines, and only deletions | A standby that is taken into use would keep everything for ever |
| Send the whole value with each write to a key that is about to expire | A large key with a sliding deadline would be sent thousands of times a second |
| **Find out afterwards** | Each command carries the earliest deadline that it builds on, and each transaction ends with `TIME`. Keys that may be wrong are followed through renames and copies, and sent whole from a checkpoint |

The bookmark has the last position at which no key was in doubt, so a resumed export finds them again. `HINCRBY` on a hash with field deadlines is judged by the hash's first deadline, since looking up the field's own is charged.
Such a hash may be sent more often than it need be. Repairs take at most a fifth of the time.

A standby still lacks such a key until it is sent again, so we later tried the first option, for keys' deadlines. Two keys were set to expire in 3 s, the export was killed, and one of them was made to persist.
After 4 s the standby had neither key. With no deadlines sent, it had both, for ever, as it would every lock and session once its first region is lost. That was not kept.
The standby had received the same for both keys, so no rule there can be right for both. Putting off each deadline by a margin would serve expired keys all the time, and help only for delays within it.

## Figures

`tools/following.py`, 300,000 players, both followers at once on six cores with Valkey, 20 s, three runs at each rate by turns. The game's data verified in Valkey each time.

| writes a second | export, cores | `changes`, cores | behind at the load's end, s |
| --- | --- | --- | --- |
| 50,000 | 0.59, 0.45, 0.43 | 0.62, 0.50, 0.46 | 0.2, 0.4, 0.5 |
| 80,000 | 0.78, 0.62, 0.57 | 0.73, 0.68, 0.63 | 3.3 (a busy host), 0.3, 0.5 |

The first copy of about 1 GB took 23 to 30 s. In a profile Valkey used three times the export's processor time, so overlapping the two could gain a quarter at most. At that rate 3 TB take about a day, during which the log is kept on the follower's disk.

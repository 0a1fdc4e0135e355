# ONCE took a weak hash for an identity

Found by: a review. A tester (a model) then made the collisions.

**How it showed.** Two ids of 256 bytes had the same XXH3, so the second one's `INCR` got the first one's reply, and never ran. Likewise a used number with another `SET` got `OK` in place of an error.

**Cause.** An id was known only by its XXH3-128, and a command by its XXH3-64. Neither withstands someone who tries.

**Fix.** From behaviour 5, a kept reply has 128 bits of its request's SHA-256, and an id's record has as many of the id's. The quick hash only says where to look first. An id that finds another's record there goes on to a name made from its strong hash.
A record from before gains its identity at its next write, unless the room for new ids is used up.

| option | verdict |
| --- | --- |
| Name records by the strong hash | Every new id would cost a second cold read, for the old name, and the shelves of replies would need both names for good |
| 64 strong bits | Two colliding commands take 2^32 tries |

The strong hash's second half follows the reply, behind a zero byte. The first draft read it wherever a reply was decoded, but behaviour 1 kept replies one after another, and the next may begin with a zero.

**Cost.** 18 more bytes for each id, 9 for each kept reply, and a SHA-256 over each request under `ONCE`.

**Tests.** `OnceLookalikes.*`.

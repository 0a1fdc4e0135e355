# One map of records under everything

## The problem

Every node must reach the same state from the same log, whatever is in its memory, and the same command code has to serve
reads, apply, MULTI and scripts. The starting design had a cache of whole objects over a store with ordered keys, with
expired keys reclaimed by each node when it liked, and writes that need no read. Each of those lets two nodes hold
different bytes for the same logical state, so that checking or repairing a copy needs to understand every type.

## What we chose

All replicated state is one map from (space, name) to bytes: keys, tree pages, the expiry index, scripts, ONCE replies.
A few kilobytes that are always needed (members, settings, the table of databases) go whole into each checkpoint. Nothing
changes a record except a logged operation, so **the records of two nodes at one position are equal byte for byte.**

That one property paid for itself four times:

- The cache, the undo log and the checkpoint know nothing of types. They are about 1,600 lines together.
- Catching up by difference and repairing drift are one exchange of record hashes ([catch-up.md](catch-up.md)).
- An audit is a sum over a range of records.
- The store needs only point reads and an order by hash, which let us replace RocksDB ([store.md](store.md)).

## What it costs

- **No blind writes.** `SET` on a cold key reads it first, since the count of keys, the bytes stored and the expiry index
  are exact. In `game` a quarter of the writes are `SET`s and a tenth go to anyone at all, so by arithmetic this is about
  one cold read in ten. The store's filter spares the read for a key that does not exist.
- **Expiry is logged.** A sweep reads each expiring key on every node ([expiry.md](expiry.md)).
- A page's layout is part of the replicated state, so changing it is a change of [behaviour version](upgrades.md).

## Errors are exceptions here

The style guide says that errors are values, and the log and the store follow it. A command refuses by throwing instead.
There are some 250 commands, most of whose lines parse arguments, and the throw is also what undoes a half-made change:
`RPOPLPUSH` onto a string cannot lose its element, because nobody has to remember to check first. A throw costs a few
microseconds and happens only on a user's error. A cold record is routine, so it does not throw ([cold-keys.md](cold-keys.md)).

## Reads between writes

A pipeline `SET a; GET a; SET a` must show the read the first write and not the second, without waiting a round trip
between them. We first meant to hang the read on the write before it. That is wrong for a strict read that arrives after
the write was sent: the write's position may be older than something acknowledged since. So the read takes a place of its
own in the log, two bytes long, and only its node runs it. The same device serves a read that meets a deadline which has
just passed, and it let us drop periodic ticks from the log altogether.

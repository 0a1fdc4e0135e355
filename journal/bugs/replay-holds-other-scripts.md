# A replay held other scripts than the first run, and lost or doubled their calls

Found by: reviewers of the fixes to `--skip` (models), on the real system; the siblings by the engineer who mended it (a model), by reading and with a property test.

## How it showed

With `--skip`, on nodes or in a restore, and always in silence:

- Send many new scripts to a full cluster, free room, then one `EVAL` and four `EVALSHA`s. Skip any earlier operation: the counter was 1 in place of 5. The replay had room, so it kept the scripts that the full cluster had not, and they used up the share.
- The same if the skipped operation was an `EVAL` that did not compile, since its source was stored all the same.
- An `EVALSHA` in a transaction got `NOSCRIPT`, and its client sent `EVAL`. Behind a skipped `SCRIPT FLUSH` both ran.
- Siblings: a skipped `SCRIPT LOAD` lost its calls. So did an `EVAL` in a transaction that `WATCH` now aborted. A `FUNCTION LOAD` in a transaction that had found no room, and a write that had found no room for its `ONCE` id, were decided anew.

## The cause

Whether an `EVALSHA` ran was left to the scripts that the replay happened to hold. [Three patches](skip-changes-which-writes-find-room.md#what-the-fix-broke) tried to make those match the first run's. Each erred to one side: a script too many doubles a write, and one too few loses some.

## The options

| option | |
| --- | --- |
| make the two stores equal: `EVAL` keeps its script on a full cluster too, a skipped one is compiled first, a skipped flush flushes | A script is also not kept if `WATCH` aborts its transaction or the work limit undoes it. Both depend on the data, so the stores still differ. The compiler may be what crashed. It cannot help a log of 0.3.0, or `FUNCTION LOAD` |
| put the source into the log in place of the hash | every call is as long as its script |
| a replay keeps every script | a client that makes a new script for each call fills the disk with a day's log |
| **the log names every call that lacked its script, and a replay keeps those that are called later** | |

## The fix

The store of a replay decides nothing any more, so it may hold too much, and only must not hold too little.

*Refusals.* A notice now also names the single commands of a transaction that got `NOSCRIPT`, or `OOM` for a share. A replay refuses just those, with the same error. A lack of room for a `ONCE` id gets a notice like any other.

*Scripts.* While it reads ahead, a replay notes the last call of each hash. Before a request runs, or is skipped, those of its sources that a call still awaits are stored, whatever the share and whatever the request then does.
A `SCRIPT FLUSH` takes effect only if no call is still to come, since it may have had none the first time. At first a lone one always did. A tester's fuzzer then lost a call behind one that had bounced, and whose node died before its fence.

The waiver behind a skipped flush is deleted, with its flag in the catalog, and so is the hidden command that stored a skipped `EVAL`'s source. The first run is as it was.

Each skip has its own list of calls, which ends at its horizon. One list for all would make a copy that was saved before a second `--skip` was given differ from one that replays both.

## What the property test found

`precedent_test.cc` runs 400 random requests on a tiny cluster, skips up to 20, and checks a counter for each command against its reply. A second replay restarts now and then, and must end with the same checkpoint. In 9 of 30 seeds it did not.
A copy from between the operation and its horizon read ahead only to where its process had joined, which was taken to be later. That need not be so for a process that gets such a copy from a peer, and it would then have missed fences and notices. It reads to the horizon now.

## Tests

`precedent_test.cc`, and the stories in `tests/test_skipping_and_room.py`, on nodes and in a restore.

## Cost

A transaction with such a command is answered a round later. A replay hashes each source once more, and remembers each hash that is called. It may end with more scripts than their share, and with some that had been flushed; `SCRIPT FLUSH` frees them.
A source that does not compile is stored if some client went on to call it by hash.

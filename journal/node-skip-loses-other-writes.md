# A node's `--skip` lost or doubled other writes

## How it showed

Give every node `--skip` for an operation that some node had got past, as when one node survived what killed the others and then died too. After a skipped `DEL board`,
the 102 acknowledged `INCR`s behind scripts that read the board were gone. After a skipped `RENAME` they counted 202. And a node whose checkpoint
already held the operation took the flag in silence, and served other data than the rest.

## The cause

The same as [in a restore](restore-skip-loses-other-writes.md): on other data, requests bounce otherwise than they did. A restore takes the bounces from the log's fences. A
node met each fence only after the request that it names, and did not know up to where the log had been written on the old data.

## The options

| option | |
| --- | --- |
| refuse if some node got past | cannot be known: a node that runs a write and answers it leaves no trace in the log, and its reports of progress lag and are not durable |
| run every first attempt, and drop the copies sent again | needs no reading ahead, but runs writes that were refused as late |
| follow the fences until all who were members at the operation have left | misses a process that joined later without the flag, and got past |
| **follow the fences until every member has said that it skips** | |

## The fix

A process with `--skip` logs an announcement when it joins. The first position at which every member has announced is the operation's *horizon*. A node applies the log up to the
operation, reads on to the horizon while it only notes fences, and then reads that stretch again to apply it. There a request bounces if a fence names it, and otherwise runs.
Whoever sent one has left by the horizon, so no fence can be missed. The horizon is a function of the log, so all nodes find the same.

The catalog keeps each skipped operation with its horizon. So a copy saved between the two goes on alike, and a copy that is past an operation without having skipped it is
known: its node refuses the flag before it joins. So does a node whose flag names a position that the log has not reached.

A wrong first try: the announcement was a fence that ends no bounce. 0.3.0 ignores that, but 0.2.0 stops at any admission, so a flag kept through an upgrade would have
ended the old nodes. It is a place with a text now, which both ignore.

## Tests

`tests/test_skipping.py`, and `foresight_test.cc` for a copy saved before the horizon. By hand, three nodes were given the flag one after another under
nine writers, with a restart of the leader or a node on top; each counter was right in three runs.

## Cost

No node serves until all members have been restarted with the flag. One that is dead holds up the rest until it is removed, or dropped after 5 minutes. One of two is never dropped, and takes `remove-node --force`.
The log from the operation to the horizon is read twice, and its requests run without allowances.

## What stays

An operation logged before behaviour 3 is skipped the old way. Old programs announce nothing, so their log does not tell one that skipped it from one that ran it, and a new
node must decide as the old ones beside it do.

Later writes run on data that the skipped one has not changed, so they may do something else than their replies said, or find the cluster full. That is what skipping means.
Nothing stops a node without the flag from running the operation; the audit finds that.

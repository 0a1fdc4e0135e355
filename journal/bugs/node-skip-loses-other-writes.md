# A node's `--skip` lost or doubled other writes

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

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

## Operations from before behaviour 3

These were at first skipped the old way, by deciding bounces anew, and so still lost writes: in `test_skipping_what_old_nodes_had_got_past_keeps_later_writes` all 51.
Two things set such a log apart.

*Old programs skip without announcing it.* A copy that is past the operation may have run it or skipped it, and a replay cannot know which to match. It need not: now only a process whose copy
is before the operation announces, and an old member never does. So a horizon means that no member has a copy past it, and following the fences contradicts nobody. Until then a
waiting node asks the log for donors, and takes the data of one that serves. It then joins again, which takes back its announcement; otherwise the donor could
return with an older disk, find a horizon, and skip what the other holds. Before behaviour 3 the catalog is given the skipped operations only if there are any.

*A fence of 0.3.0 may end no bounce.* "Request 30 bounced, was fenced, and was refused as late" and "request 30 ran, and those behind it were fenced and refused as late" are the same bytes in its log.
Only running the skipped operation tells them apart, which a node must not. So such a fence leaves no horizon, and the nodes exit before they pass the operation. It also proves that some node
got past, so the operation does not crash all: they can start without the flag. A [restore](restore-skip-loses-other-writes.md) can undo it exactly.

| rejected | |
| --- | --- |
| the old way, and stop at the first bounce that contradicts a fence | by then a checkpoint may be past the operation, and the flag cannot be taken off |
| refuse every operation from an old log | the ordinary use, a crash that an upgrade did not cure, has no fence behind it and can be exact |
| tell the two fences apart by what the connection sends next | a client that repeats its command looks like a node that sends it again |

A node with the flag and an empty directory now copies a peer where it replayed an old log. A donor that turns out to be dead costs it 4 s.

## A copy that returns

A review broke "no member has a copy past it" with a *former* member: a node of 0.3.0 ran the operation, was removed, and came back upgraded, with the flag. It served other data for 10 s, and then the audit tied and both nodes stopped.
A node without the flag did the same in any log. Looking for the horizon would not do, since whether there is one can depend on a fence before that node's checkpoint. So each node that finds a horizon logs a *confirmation*, ahead of its first write. A node that
receives one for an operation that it does not skip exits before it applies that entry, so no checkpoint gets past it. It does not replace its copy by itself, which may be the only one. The cost is a look at the first byte of every operation.
Test: `test_a_former_member_that_ran_it_does_not_serve`.

## What stays

Later writes run on data that the skipped one has not changed, so they may do something else than their replies said. That is what skipping means. Whether they find room is [another matter](skip-changes-which-writes-find-room.md).

# Upgrades

## The problem

Every node must turn the same entry into the same bytes, and in a rolling upgrade two programs apply one log. The first
release meant to change behaviour "once every member reports it", and each node did register a version. A search of the
code showed that nothing read the number. Any change to a page's layout, or to the work that a command is charged, would
have made nodes drift until an audit replaced the minority's copies.

## Options

| option | why not, or why |
| --- | --- |
| The lowest version among the members, at each entry | It needs no new operation. But it falls when an old node joins, although records in the new form exist by then. |
| The same, never falling | 0.1.0 would not know. Put back on its old directory, it would apply later entries in the old way, and serve the result. |
| A command that the operator runs at the end | It keeps the way back open for longer. But it is a step to forget, and a new cluster would start with the oldest behaviour. |
| **An operation of a new kind, proposed by the nodes** | 0.1.0 already stops at a kind that it does not know, and at a checkpoint format that it does not know. So the version is also the checkpoint's format, and a program that was released before the rule obeys it. |

The operation carries no number. It takes the members' lowest version as of its own position, so it does nothing if an
old node has joined since it was proposed. A node looks once when it begins to serve, which makes the last one upgraded
the proposer, and again with each audit that it calls, which covers the removal of the last old node. Looking at every
entry would walk 1,000 members each time.

The price is that the old behaviour stays in the code for as long as a log or backup of it must be applied.

## Noticing a change that was not gated

A reviewer cannot see that a new split point is a change of behaviour. `tests/samples/` holds a stopped cluster and a
backup made by each release, with 4,000 random commands in its log. The test applies that log again, and compares the
fingerprint of all writes with the one that the release stored. It takes 0.2 s. It cannot see a change in what a command
is charged, unless that decides an outcome in the sample.

`tests/test_upgrade.py` is the slow check, and needs the old program: it waits for an audit to agree after each member's
restart, with replicas first and with nodes first, and takes one node back and forth.

No release has needed version 2 yet, so it was tried with two scratch builds in which `APPEND` adds a byte. The gated one
passed both tests, and switched as its last node began to serve. 0.1.0 then stopped, without serving, on an upgraded
directory, on one from before the upgrade, and on an empty one. The build without the gate failed both tests.

# Rolling upgrades pass through 0.4.0

## The problem

0.4.0 could run beside 0.2.0 and 0.3.0. Every sender therefore asked which behaviour was in force, and every link which dialect its peer had. One known
issue, one entry among the limits that no fix can remove, and several tests existed only for that, and CI built two old programs to run them.

## Options

| option | why not, or why |
| --- | --- |
| Raise the wire version | 0.4.0 would refuse this release too. |
| The leader refuses a `Register` with an old behaviour version | It covers no replica, no relay and no admin command, and leaders of 0.4.0 would not do it. |
| A new node exits if an older one has a seat | After a full stop all the seats are old, so the first node to start would exit. The log does not show whether a seat's process runs. |
| A new node goes on serving at behaviour 2 | That is the code which was to go. |
| **Refuse a greeting that names no dialect, and serve only from behaviour 3** | One check covers every kind of link, both ways, and the old program prints the advice. The second rule covers old nodes behind replicas of 0.4.0, which a new node never talks to. |

So whatever *sends* may assume behaviour 3, and whatever *applies* keeps every version, for old logs and backups.

**Cost.** After a full stop from 0.3.0 or before, no node serves until every old seat has been taken again, removed or dropped. The waiting nodes name the others in their output.

## What looked removable and was not

- A joined node's `Hello` still leaves out its origin until the replica has answered. A caller sends before it hears the greeting, so a replica of 0.3.0 gets that
  one message before it is refused, and would take the hash for the time.
- `raft::Extra` stays optional: 0.4.0 leaves it out until it has been greeted.
- The audit's range under behaviour 1 is replicated state, so a replay needs it.
- The fetch from a lone donor was written for 0.1.0, but is also the way out when a shared fetch fails.

The time that 0.4.0 packs into an `Up` needs no code: it is the report of an incarnation that no member has, and the leader's census forgets those.

## Tests

`tests/test_upgrade.py` rolls from 0.4.0 in both orders under load, takes a node and a replica back, and tries each wrong mix with 0.3.0. The tests of directories that
0.3.0 left crashing run its nodes behind replicas of 0.4.0, and stop all of them. 0.2.0 is no longer built; its sample still opens.

[A rebuild in the middle of an upgrade](bugs/rebuild-upgrades-past-old-nodes.md) was weighed again, and stays as it is. A late node of 0.4.0 cannot be told from a lost one, and the operation that
has a node's memory counted is the one that switches. It loses nothing, and the manual now names it beside the other ways in which an absent node stops being a member.

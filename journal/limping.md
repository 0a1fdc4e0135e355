# A leader that limps or falls silent

## The problem

Raft replaces only a silent leader. One that froze for 30 ms in every 100 stayed, and one that was paused stopped writes for half a second.

## Who judges

Only the last was built.

| option | verdict |
| --- | --- |
| The leader, by its own late timers | It cannot see stalls of its network, nor whether a follower is any better. |
| The leader, by its followers' answers | When all freeze at the same moments, their stalls hide inside its own, and the lead goes round for ever. |
| Followers report their health | Needs a new message, which 0.2.0 would take for garbage. |
| **A follower times the leader and itself, and asks for the lead** | It sends `Handover`, which an older leader ignores. A majority must agree, and a leader that has noticed its own stalls is one of it. |

While entries flow the leader speaks every 10 ms, so 20 ms of silence is a stall. Under load the entries mostly do that for nothing.

If leading is what causes the stalls, as under a CPU quota, every follower looks better than the leader. So one that has handed over
does not ask again until it has seen another lead well. Each then tries once, and the third stays.

A follower that limps sends its nodes away, but only if the times in the leader's messages show that the leader ran meanwhile.

## Silence

The wait is 100 ms past the beat that is due, or twice the longest recent silence that ended, up to the old 450 ms. A leader that was
given up and speaks again within that time counts as such a silence, so false alarms do not repeat. A follower does not count time in which it did not
run itself. A leader of 0.2.0 beats every 100 ms, and so gets 200.

*Wrong guess: a quick election is a quick failover.* The slowest write still took 370 ms, since the nodes that the leader fed waited
300 ms for it. It came down only once [the leader fed none](leader-traffic.md). With zones it still feeds some.

## Figures

`tools/limp.py` with `--clients 12 --rate 50000`, on five cores of a machine whose disk was busy. Each figure is one run, and the
three in a cell are of successive builds. With nothing frozen, p99 mostly ranged from 7 to 29 ms between runs.

| frozen | before | after |
| --- | --- | --- |
| the leader, 30 ms in 100: p99 after 5 s | 38 ms | 14, 18 and 11 ms, with one change of leader |
| a follower, the same | 16 ms | 10, 21 and 12 ms; it fed no node |
| all three, in turn; and together | | 68 and 39 ms, with no change of leader |
| the leader, for 2 s: the slowest write | 545 ms | 150 and 170 ms |

No run without a frozen leader had an election.

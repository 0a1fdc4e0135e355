# A jump of any size is a dispute

## The problem

With one replica of three down, the other two cannot outvote each other. If one of them has had a gap in its running and is that much ahead, two histories fit: its clocks jumped, or it was paused while the other's clocks stood still.
Every process [sees the same in both](bugs/running-node-is-outvoted-on-the-time.md#why-the-rest-cannot-be-fixed). Release 0.6.0 refused writes for a gap of under 10 minutes, and for a longer one let the data nodes vote.
A test showed what that left: when half of the nodes had stood still too, writes were stamped 11 minutes late, so keys expired late and then early.

## Options

| option | wrong answers | outage |
| --- | --- | --- |
| Take every gap of over 4 s for a jump (until 0.4.0) | after a pause of 5 s, stamps were 5 s late | none |
| Only one of over 10 minutes (0.5.0) | [a lock of 30 s was read after 642 s](bugs/long-standstill-passes-for-a-jump.md) | after a shorter jump |
| The same, if the nodes' clocks agree (0.6.0) | when half of the nodes stood still too | also if most nodes jumped too |
| The same from 2 s on (tried for 0.6.0) | [stamps 4,985 ms late](bugs/two-clocks-that-disagree.md#the-nodes-as-the-third-opinion-tried), by one machine's fault | hardly any |
| **Never guess** | none | after any jump, until the clock is set right or the third replica returns |

Each guess made the wrong answer rarer and the code larger. We kept guessing because we had promised two things that cannot both hold: right expiry, and writes within seconds of a long jump with a replica down.
The second promise is withdrawn. An outage ends when someone acts, and `status` and the error say what to do. A key that expired early is gone.

## What went

The threshold, the gap that each replica kept, the nodes' clock reports, and the service on the replicas' port that took them. Nothing was added: a short jump already took this path, and nothing in it depends on the size.

A node of 0.6.0 still calls that service during such a dispute. It is refused, and ignores that. A replica of 0.6.0 may still guess while most nodes are of 0.6.0 too.

## Cost

With a replica down, a virtual machine that is resumed after over 10 minutes now stops writes if its clocks jumped too far, as one that was away for less always did. With all three replicas up nothing changes.

## Tests

`Time.ALongStandstillDuringTheOnlyOthersPauseIsNotTakenForAJump` now has one, two and all three nodes stand still. `Time.AJumpThatNoThirdClockCanOutvoteIsNamedAsTheCauseUntilItIsPutRight` goes up to 100 hours.
`test_a_jump_that_no_third_clock_can_outvote_stops_writes_until_one_can` fails on 0.6.0.

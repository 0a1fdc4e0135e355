# A standby showed a value that the cluster never had, until a late write's key was sent again

Found by: a review (by a model).

## How it showed

A list had `old`, and a deadline. `RPUSH new` and `PERSIST` reached the standby after that deadline. The standby then had a list of only `new`, with no deadline, until a later transaction replaced it. Had the first region been lost meanwhile, that would have stayed.

## The cause

The export [found out afterwards](../change-feed.md#the-targets-own-expiry) that a write had been late, from the target's time in the reply.

## The fix

It now also foresees that, from the target's last time and its own clock. It then takes a copy first, and adds the keys of the late writes behind them, in the same transaction if they fit.
The judgement afterwards is as it was, so a wrong forecast costs only a needless copy of a key, or the old behaviour.

Repairs still take at most a fifth of the time, apart from two round trips each. The least pause between them is 0.1 s, where it was 0.5 s, and writes are held back for at most about that long. A longer hold would make more writes late, and widen what a lost region loses.
So a key that does not fit, one that falls into the rest after a long repair, and those of an export that is far behind, still come later (`test_a_standby_shows_no_part_of_a_large_key`, which is expected to fail).

The cost: under a steady flow of late writes, the follower makes up to ten checkpoints a second in place of two. With such a load for 12 s, two runs each, a write reached Redis after 0.18 s at the median where it took 0.08 s, and after 0.30 s at most where it took 0.15 s. The export used 0.66 s of processor time, where it used 0.5 s.
Sixteen runs of random writes with short deadlines, under kills, pauses and lost replies, left a Redis or a standby equal to the cluster.

At first the round trips counted too, so the rest after a repair outlasted the hold. A tester (a model) saw 355 of 1,186 late writes built on nothing with a target 10 ms away, and 735 of 1,151 at 30 ms. Without them it was 0 of 890 and 0 of 1,055, in one run each. That depends on timing, so no test in CI shows it.

## What no fix can remove

Between the old deadline and the late write's arrival the key is missing. The target has then received exactly what it would have if no such write had been made, in which case the key must be missing. A Redis replica hides it too.
`test_a_standby_keeps_a_key_that_never_expired` shows that, and is still expected to fail.

## Test

`test_a_late_write_arrives_together_with_the_key_that_it_builds_on`.

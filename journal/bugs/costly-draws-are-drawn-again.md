# A random draw was made again when its result was costly

Found by: a tester of the core (a model), on the real system, by counting results.

**How it showed.** A script with a 1% chance of changing 50 keys won 3 times in 12,000. `HRANDFIELD` gave the one large field of ten 27 times in 3,000, and `ZRANDMEMBER` chose the hot tenth of a board
twice as often as it should. All nodes agreed and nobody got an error, so no digest or history saw it.

**Cause.** Work that proves costly is undone and tried another way, and each way had a seed of its own. A cheap draw stood at once, and a costly one only if it came twice running.

**Fix.** Whether a draw stands must not depend on what was drawn.

| where | now |
| --- | --- |
| A write bounces | If it has drawn, its node keeps the seed, for every later survey and attempt. Where there is no survey, the plan holds only the seed. From behaviour 3, since an older plan has room for half of one |
| A survey is too long to go on, or its write is void behind another | The same. Whether it had been sent in time to be void depends on how long its survey took |
| A client thread gives up | It now gives up every read that draws, and has no generator any more |
| A read needs the time or a sweep, is overtaken, or has no room for its reply | The seed belongs to the request (`Waiter::seed`), and no longer to its hold on cold records |
| A read in a pipeline has a trial | The trial draws apart. Keeping its seed would favour costly draws: they would stand, while cheap ones are drawn again in the log |

A write with a seed of its own shares no survey, so [equal scripts still draw apart](equal-scripts-draw-alike.md). It may take over one that a refused write has left, with that one's seed.
Drawing a seed for every write at its node would have been simpler, but adds 8 bytes to each in the log, and no survey could be shared.

**Tests.** `AdmittedDraws.*` (0 wins of 25 without the fix), `Admitted.ASurveyedWriteKeepsItsDrawWhenItIsVoid`, `Machine.EveryTryAtAReadDrawsAlikeButItsTrialDoesNot`, `Machine.AClientThreadKeepsNoDraw`
and `tests/test_draws.py`. Each fails without its part. The first test of the client thread did not: it had a large field, which a fixed seed happened to draw.

**Cost.** `SRANDMEMBER`, `HRANDFIELD` and `ZRANDMEMBER` run on the loop alone, after a try on a client thread (not measured). A resent write that has drawn is about 13 bytes longer.

**What is left.** A request that gets `TRYAGAIN` draws anew when its client sends it again, and costly requests are refused first.

A tester of the fix (a model) found one more cost: a write with a seed of its own shares no survey, so 24 clients of one wide script that draws got `TRYAGAIN` for 7 to 11% of their calls, where none had. The fix stays, since the bias was silent.

`CrowdedDraws.KnownFault...` show both on simulated time. Of 200 even draws, about 100 cheap ones stand and under 20 costly ones. The crowd gets 40 refusals in 96 calls, and 20 without its draw; we found no setting with none at all without it.

A refused write now [keeps its draw](../refused-writes-keep-their-draws.md).

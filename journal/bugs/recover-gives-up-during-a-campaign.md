# `recover` gave up during a campaign that could not be won

**Found by** the simulator, in one of 500 seeds (197). A zone hung, a replica restarted, and the order failed with "this helps only while
a replica is absent", though one was.

**What is not known.** That run was not traced, and cannot be replayed: on the commit before the fix, as it stands in the history, seed 197 gives no order at all.
Without the fix, 180 seeds that were all made to end in this disaster passed, and so did 600 of the same story with the log alone. So the cause below gives the same message, but may not have been that run's.

**A cause that is shown.** A node gets in touch and then hangs. It seems in touch for up to 2.5 s, so a replica counts on it as a witness, and stands. A candidate and its voters do not say whom they await.
The command therefore takes the hung replica for a far one, and its first survey lasts 3.1 s. That was past its patience of 3 s, so it judged by that one survey.

**Fix.** The command goes on asking while a campaign shows, for up to 10 s. Other refusals come as soon as before.

**Test.** `LostZone.AnOrderOutlastsACampaignThatCountsOnAHungNode` fails in 12 seeds of 12 without the fix, and passed 200 with it. Its first form passed 100 seeds without the fix, since its node hung before it had called.

# `recover` gave up during a campaign that could not be won

**Found by** the simulator, in one of 500 seeds. A zone hung, a replica restarted, and the order failed with "this helps only while
a replica is absent", though one was.

**Cause.** A node that hangs seems in touch for up to 2.5 s. A replica counted on it as a witness, stood, and waited for it, which can
take 4 s more. A candidate does not say whom it awaits, and the command asked for only 3 s.

**Fix.** The command goes on asking while a campaign shows, for up to 10 s. Other refusals come as soon as before.

**Test.** `LostZone.AnOrderOutlastsACampaignThatCountsOnAHungNode`.

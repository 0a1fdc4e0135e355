# One slow donor kept a returning node out for minutes

Found by: a tester of copies (a model), on real processes.

**How it showed.** With one node's uplink cut to 2 Mbit/s, an empty node did not get 100 MB in 35 s, nor in 120 s when the slow one was alone in its zone. With that donor dead, it took 1.1 s.

**Cause.** Each chunk renews the patience with a donor, and a range stayed with the donor that had begun it.

**Fix.** A donor that has been waited for over 2 s is dropped once another has shown itself eight times as fast, and has nothing left to give. That one takes over the rest of the range.

**Left.** Nothing is known of a donor that was given no range: one of another zone, or any when the data is too small to share. A fixed least speed would be a guess. A healthy donor that searches much data for a small difference is slow too, and would send copies across zones.

A later tester (a model) found a third case. A node returned on its own directory, and only the slow donor could give the difference, so the fast one, which had only a whole copy to offer, got no range.
At 2 Mbit/s and 75 MB behind, the node did not serve within 40 s. Emptied, it served in 2.4 s, and with the slow donor dead in 0.4 s. Dropping a donor whose rest would take far longer than a whole copy might mend it, and was not tried.

**Tests.** `FailingDonors.AFasterOneTakesOverFromOneThatCrawls`, which slows a disk. `CatchUp.KnownFaultASmallCopyStaysWithADonorThatCrawls`, `CatchUp.KnownFaultSoDoesADifferenceThatOnlyItCanGive` and `TwoZones.KnownFaultOneWhoseOnlyNeighbourCrawlsWaitsForIt` are expected to fail.

# Two clocks that were wrong in turn within an election made a majority

Found by: an engineer (a model), as what was left of [an earlier fix](clocks-wrong-in-turn-make-a-majority.md).

**How it showed.** In simulation, a voter's clock is an hour ahead as it votes. It is put right, the candidate's goes wrong, and log time leaps by an hour.

**Cause.** A new leader took its voters' readings at once.

**Fix.** Until it has been answered, it goes at most 250 ms past what a majority had shown before it stood, as in the pre-vote. Readings from then that show a leap do not count again. So a leap is still seen twice, and no round is added.

**Wrong guesses.** Forgetting all earlier readings slowed writes beside a wrong clock. And a lone replica is never answered, so it needs no bound.

**Test.** `Time.TwoClocksThatAreWrongInTurnWithinAnElectionMakeNoMajority`.

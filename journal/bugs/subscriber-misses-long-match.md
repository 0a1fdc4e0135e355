# A subscriber missed a message whose match was long

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A subscriber of a 2 KB pattern got nothing for a channel of 5 KB that it matches, stayed connected, and `PUBLISH` counted 0: the case
`admitted/long-match-is-delivered`. With very many patterns, `PUBLISH` also left out those that it had not tried within 4 million steps.

**Cause.** A match could not pause, so one that passed 4 million steps was taken to fail, to keep the loop turning.

**Fix.** A match can now be taken up where it stopped (`GlobMatch`), and `PatternSearch` goes through a channel's patterns a slice at a time. Delivery
uses it with no bound, and still closes subscribers that put it 2 s behind; that now includes the one whose single pattern it is stuck on. The count uses it
too, over as many turns as it needs, up to 64. Closing a subscriber at 4 million steps would have been simpler, but then any publisher could close ordinary
subscribers with one long name.

Past 250 million steps the `PUBLISH` is refused, and nothing is sent. It first went through with a short count, so that one subscriber could not stop a channel. But that is
a wrong answer with no error, and such a subscriber needs megabytes of patterns and can be seen and killed.

The matcher's steps are charged as work, so they must not change. The old and the new agreed in answer and steps on 5 million random cases.

**Tests.** `Subscribers.GetAndAreCountedForAMatchThatTakesManyTurns`, `Subscribers.AreAllCountedAmongVeryManyPatterns` and `Subscribers.ThatCannotBeCountedInTimeAreSentNothing`.

**Cost.** A `PUBLISH` whose patterns are that costly waits for its count, up to about half a second, as in Redis, or is refused.

# A SET with a deadline long past emptied all client-side caches

Found by: a model, as a cost of an [earlier fix](cache-keeps-expired-keys.md).

**Cause.** The lag of expiry is the age of the earliest deadline that has not been swept. Such a key makes that large at once, though its sweep follows in a moment.

**Fix.** The lag that the tracker goes by grows no faster than time passes.

**Test.** `Tracking.ADeadlineThatIsLongPastWhenItIsSetEmptiesNoCache`.

**Cost.** None.

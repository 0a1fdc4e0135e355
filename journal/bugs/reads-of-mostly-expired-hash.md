# HRANDFIELD was too much work after many fields had expired

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** After 1.5 million fields of one hash expired together, `HRANDFIELD` got "too much work" until sweeps had caught up. `HGETALL`, `HKEYS` and `HVALS` share the code, and did the same.

**Cause.** To skip expired fields by rank, a command first looked up the rank of every one of them.

**Fix,** from behaviour 3. The table and the deadlines by field are in the same order, so two ranks in each say how many fields in a stretch have no deadline. Halving finds those, and the live fields that have one are simply the end of the
deadlines by time. A read of everything walks both trees together instead, if many are live.

Drawing until a live field comes up fails when few are left. Waiting for the sweep, as `DBSIZE` does, would take longer than a read may, and a script cannot wait.

**`DUMP`, `COPY` and `MOVE`** were still "too much work" on a real node with 51 fields left of 1.5 million, since they took all that was stored. `DUMP` now leaves expired fields out. A copy is made field by field once fewer than one in 128 is alive; above that, copying pages is cheaper.

**Tests.** `FieldDeadlines.TheFieldsThatAreLeftCostLittleHoweverManyHaveExpired` and `FieldDeadlines.AHashThatHasMostlyExpiredIsCopiedAndDumpedByTheFieldsThatAreLeft`.

**Cost.** While some fields are overdue, a draw takes up to some 200 units. The old way stays for entries of behaviour 2.

**Many draws.** So `HRANDFIELD key -20000` was still refused. A lone read is free of the work limit once its reply has 256 KB, which 5,000 such draws do not reach. With overdue fields it is now freed from its first element on, and lets go of its
pages as it goes. Up to 4,096 short fields are kept once drawn, which is what helps a script when few are left. Sorting the draws, to share one descent, was dropped on paper: 20,000 scattered fields of 1.5 million touch more pages than the limit allows, however they are found.
A script that draws over 5,000 different fields before the sweep still meets the limit. Tests: `Sliced.DrawsAmongExpiredFieldsAreFreeOfTheWorkLimit`, and the end of the first one above.

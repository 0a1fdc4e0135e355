# A half copy could keep writes that the second of two quick orders gave up

Found by: a review of [the fix for one order](copy-of-another-history-is-built-on.md) (a model).

**How it showed.** With stores on simulated disks, and donors that went on one epoch later without raising their horizon, as 0.5.0 could, a resumed copy ended with 6,539 wrong records.

**Cause.** An order was recognised by a step of 100 epochs, and 0.5.0's second order could make a smaller one.

**Fix.** A mark that names no cluster is from before behaviour 5, when nodes of 0.5.0 may have applied an order. No difference is given across any change of epoch from such a mark.

**Cost.** A node that last ran before the upgrade copies everything if the log no longer reaches it, and all replicas have lost power since.

**Test.** `AfterAnOrder.AnUnfinishedCopyWithWritesThatItGaveUpStartsOver`, seen to fail.

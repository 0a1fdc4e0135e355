# KEYS saw half of a script that deleted many cold keys

Found by: a tester of the core (a model), who foresaw it from the code.

**How it showed.** With no fault, `KEYS old:*` beside a script that deleted 6,000 cold keys gave 4,591 to 5,278 of them. With long names the reply announced 6,000 and had 1,274, so its client hung.

**Cause.** A large write sheds the originals of what it changes, and older snapshots then get only a mark that says "ask the store". A read of one record checks that the store still has the old value. A scan did not: it took the store's listing as it was.
Before large writes, only the pieces of strings were changed unread, and nothing scans those.

**Fix.** A scan that meets such a mark fails its snapshot, unless the store is being listed and still has the old value. The read then begins again, as after any revoked snapshot.

**Test.** `RemovedUnread.IsListedOrElseTheScanFails`.

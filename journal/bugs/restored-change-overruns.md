# A change that came back from disk was overrun

**How it showed.** The tests of large writes passed, but under AddressSanitizer four of them wrote past the end of an item. No release had the fault.

**Cause.** A write grows its own copy of a record in place, as far as the size class. A change that was read back from the overflow file became such a copy, but was made by the function for client threads' records, which never grow, and so had its exact size.
The usual allocator rounds up by classes of its own, which is probably why nothing else showed it.

**Fix.** Every item is allocated by its size class, so `Item::allocation` is true of all. Rounding up at that one call would have left the trap for the next.

# `XADD` held five copies of a large entry

Found by: a longer run of the [search for uncharged memory](commands-copy-huge-arguments-uncharged.md). An entry of 8 MB took 42 MB at the peak.

**Cause.** The entry was encoded, put in an edit, and then in a page. To split that page, the tree read the item into a buffer, and copied it to the new page, while it still had the edit. Large elements of other types went the same way.

**Fix.** The edit is freed before the split, which copies the item once, and then frees the first page's spare room. Pages have the same bytes and charges, so this holds in every behaviour.

**What is left.** Three copies, of 10 MB at most, of which the stored one is charged. More are held for a moment if the entry is put beside another huge one.

**Test.** `UnchargedMemory.OfALargeStreamEntryIsThreeCopiesAtMost`, seen to fail.

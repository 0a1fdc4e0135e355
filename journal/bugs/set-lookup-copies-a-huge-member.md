# A lookup of a huge member in a large set killed every node

Found by: a tester of the latest changes (a model). A script's `SISMEMBER` or `SREM` of 97 MB, on a set of 5,000 members, took nodes of 512 MB past their cgroups. So it did on 0.5.0.

**Cause.** These and `SMISMEMBER` had just been [freed of the charge for copies](commands-copy-huge-arguments-uncharged.md), since a test on a small set saw none. On a set that is a tree, `NameTree::write_key` copies the name.

**Fix.** They pay like any other command again. To answer "absent" before the copy would refuse less, but no member can be that long, so nobody needs it.

**Test.** `UnchargedMemory.OfAHugeElementThatIsSoughtInALargeCollection`, which failed for all three, and also holds `LPOS` and `LREM` to their exemption. The tester's script was not run again.

# A dump that was given up kept reading

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** By asking whether any deadline suffers because `redis-cli --rdb` reads a large collection one page after another. The file itself has no deadline, and `DUMP` reads its pages side by side:
with 5 ms reads, a cold one of 10 MB took 0.2 s and held up no write for over 0.04 s. But a node abandons a dump when writes need the disk space that it holds, or to replace its copy, and both then wait for its snapshot.
We did not make a real node miss a deadline that way.

**Cause.** A dump looked up only between steps, and a step is a megabyte of the file: hundreds of reads in a row, which is seconds on a slow disk.

**Fix.** Its snapshot fails each read once the dump is abandoned, as a digest's already did.

**Test.** `Dump.OneThatIsAbandonedInsideACollectionReadsNoMoreOfIt`.

**Cost.** None that we could name. The pages are still read one at a time.

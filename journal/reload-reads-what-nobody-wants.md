# A returning node was still reloading its cache when it served

Found by: the case `outages/paused-node-keeps-its-cache`, which failed beside other load.

**How it showed.** After a pause, a hot key seemed to take as many bytes of disk reads as a cold one. It failed in three runs of five on a busy machine.

**Cause.** The node [reloads its hot records](hot-keys.md) in the background, and the case counts all that the process reads. In each of three traced runs, 9,000 records were back when the node began to serve, and 27,000 more reads took another 1.1 to 2.2 s. The list had 33,000 names for 10,000 hot keys, since writing a record is enough to bring it into the main queue. And it was read 128 at a time, with a turn of the loop between, which is slow on busy cores.

**Fix.** The list has only records that were used since their last pass through a queue. Until the node serves, it reads 1,024 at a time.

**What failed.** Also listing those with credit for two more passes left the list as long as before.

**Cost.** A record that is used less than once in a pass of the queue may be left out.

**Tests.** `HotWalk.LeavesOutWhatWasOnlyWritten`. Two simulated tests of expiry restart a node to make it cold, and now remove its list, as others do.

# A node that was paused amid a large write put others' writes in doubt

Found by: a tester of long and heavy loads (a model), on 0.5.0.

**How it showed.** One node got `SIGSTOP` while it sent a value of 9 MB. A `SET` of 3 MB through another node then got `INDOUBT`, and once that node lost its lease. A sender with an uplink of 2 MB/s did the same again and again.

**Cause.** To bound its memory, a parent in the tree took in one message of over 2 MB at a time, and did not read the other children that had begun one. That turn ended only with the message, or when a silent child was dropped after 3 s.

| Option | Verdict |
| --- | --- |
| Cut off a sender that overstays | A slow one would never get its write through beside others. Not built |
| A budget in bytes | Two of the largest messages fill any that a replica can afford. Not built |
| **Start the next beside it** | Chosen |

**Fix.** `LongSenders` admits them in the order in which they began. The next starts after 100 to 200 ms, up to three at once. If a fourth waits, one that has been silent for 0.5 s is cut off, and sends again when it can.

**The same mistake** was in a replica's four slots for reads of the log, which a reader kept until its reply had left. A reply that is made now counts with its own bytes, so it takes about a dozen stalled readers to hold up another, who then asks the next replica.

**Cost.** A parent may hold three long messages where it held one. Three senders that are all slow but not silent still hold up a fourth.

**Tests.** `StalledPeers.*`. All three failed without the fix.

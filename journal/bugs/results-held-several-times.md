# One `ZUNIONSTORE` took its node past its memory

**Found by** a tester of large jobs (a model). Two boards of 600,000 members of 100 bytes took a node of 256 MB to 323, and got it killed.

**Cause.** A member was charged once and held up to four times:

- A merge kept the last pass while it made the next, and then copied the result again.
- Each of those was one buffer, which doubled.
- A new tree packed all its leaves before it wrote, and paid for, the first. `HeldMemory` found this one, when `ZRANGESTORE` and `SUNIONSTORE` still held twice their limit.

**Fix.** Members lie in a queue of small blocks, and each stage frees what it has passed on. A leaf is written as soon as it is packed. Charges come in the same order as before, so this needs no new behaviour.
Charging for the copies instead would have refused jobs that the manual promises. Finding a member by its number now goes through a deque, which we have not timed.

**Test.** `HeldMemory.IsAboutWhatIsCharged`. At a limit of 31 to 32 MB, `Zunionstore` held 65 MB, and now holds 38, though the first figure includes inputs that a larger cache had kept.

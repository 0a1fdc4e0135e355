# A replica that had just died kept a slow clock from being passed over

Found by: a tester of the core (a model), by random faults on the real system.

**How it showed.** Two replicas of three are killed, and one returns within 2 s with its wall clock 5 minutes behind. Writes get `TRYAGAIN` until the third returns. If the third had died 2.5 s earlier, they resumed at once.

**Cause.** A new leader passes over a clock that is behind its own log only if it is needed for a majority. The dead replica's last word lives for 2 s, so the sound clocks seemed to be a majority without it. But that word is too old to move time.

**Fix.** Only words of the last 200 ms can make that majority. The time is then the latest that all but one of a majority have reached, which is what it was when no old word was about.
Not taken: ignoring older words altogether. The vote of the slow replica may itself be older, if the winner's disk is slow.

A tester who tried to break that (a model) found a sibling. The slow replica returns within 0.4 s, while its leader is still in office and repeats the time at which it lost its majority. The replica reckons on from that, so it
no longer looked behind, and log time lost 0.4 s with each such restart, until writes were refused. Only its wall clock is now compared with its log.

**Tests.** `Time.AClockBehindItsLogIsPassedOverThoughTheThirdHasOnlyJustDied` and `AlsoIfItReturnsWhileItsLeaderStillRepeatsTheLastTime`.

**Cost.** If one replica's wall clock is slow and the only other's is fast, an election now follows the fast one even if the slow one was never restarted. That takes two wrong clocks of three.

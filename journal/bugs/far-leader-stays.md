# A leader that had become far from all others stayed in office

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** With 200 to 500 ms between the leader and everyone else, every write took up to 1.5 s, though the other replicas were near each other. The simulator's lasting distance had been made
to begin at 600 ms, since nearer ones failed its demand for service. It now begins at 225 ms.

**Cause.** A leader stepped down only beyond 500 ms. A lower limit would unseat every leader of a cluster whose replicas are all far apart.

**Fix.** A replica remembers having been near: within 50 ms of a majority while it led, or of the leader. If it then leads from over 200 ms for 3 s, and a majority of the others is fit to vote, it
steps down, twice at most until it has been near again. So a cluster that was always far holds no extra election, and one that has become so holds two for each replica at most.

| option | verdict |
| --- | --- |
| Compare with the quickest round of the same term | It stepped down while another replica was restarting, won again, and then stayed, in 2 of a few hundred seeds |
| Every far leader makes way once | A cluster of three far zones lost its first leader for nothing |
| Only once | It won again when its successor restarted, and stayed, in 1 seed of 2,400 |
| Hand over | The successor must first store the whole log, which takes longer than a handover may |

**Test.** `Reach.OneThatIsMerelyFarMakesWayButNotForEverIfAllAre`.

**Later: split votes after it stepped down.** Seed 731660 missed its 15 s, and the next 10,000 seeds did not. A follower had restarted, so only the far replica and one other could vote, and they held five elections.
The far one gave up before a round trip had passed. Its voter went on waiting for it, and answered its pre-votes with "an election is under way". When that wait ended, both stood at once, and again after each longer wait.
Now a pre-vote from the candidate ends the voter's wait, as one from the leader always did. The table gives the time from the restart to a near leader, in 1,764 stories with 140 to 480 ms each way.

| option | worst | stories over 8 s |
| --- | --- | --- |
| As it was | 15.5 s | 45 |
| A: a far leader that wins again makes way after 0.5 s, not 3 s | 15.5 s | 33 |
| A, and B: a voter whose candidate failed defers as if it had lost itself | 8.5 s | 5 |
| A, and the pre-vote ends the wait | 7.7 s | 0 |
| B, and the pre-vote ends the wait | 7.7 s | 0 |

The last two rows share only the change that was kept, and it needs no new state. The first guess, that a far leader should stay until it has admitted the restarted replica, made the seed pass and changed nothing in a smaller sweep.
The test is `Reach.AFarLeaderIsSoonReplacedThoughAFollowerRestartsAsItStepsDown`. The sweep also showed that a leader whose round trip is 240 ms can stay.

**Later: 240 ms.** The leader judged its distance by the age of the oldest unanswered round. Just after an answer that is up to a beat of 50 ms short of the round trip, and each dip under 200 ms began the 3 s anew.
It now takes the age of the newest answered round. `Reach.ALeaderMakesWayFromARoundTripOf200MsOn` failed at 210 and 240 ms; now those leaders go within 5 s, and one at 190 stays.

**Later: five elections again.** An unrelated change to the log's entries shifted the draws, and one story of that test took 10 s, at 266 ms each way. The root was still there: a first candidacy lasts 150 to 300 ms, so a far replica gave up before any vote could arrive.
A candidate now also waits for as long as its voters took to answer the pre-vote, up to 600 ms. Near replicas notice nothing.

**What is left.** A replica that has been far ever since it started stays if it wins, and so does a leader under 200 ms away. Writes are then slow, and within their deadline.

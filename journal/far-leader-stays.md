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

**What is left.** A replica that has been far ever since it started stays if it wins, and so does a leader under 200 ms away. Writes are then slow, and within their deadline.

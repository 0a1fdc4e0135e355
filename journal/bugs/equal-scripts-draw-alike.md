# Equal scripts drew equal random numbers

Found by: the review of release 0.3.0 (by models), on the real system.

Four clients ran the same long shuffle at once, and 100 runs gave 25 results (the cases `commands/equal-scripts-draw-apart` and `ordering/scripts-draw-alike`). `SPOP` in such a write has the same seed.

A surveyed write draws with its survey's seed, so that it meets the same records. A long survey is shared by all who wait with the same bytes, and each of them was logged with that seed.

The first to use a survey now takes its seed, and the survey gets a new one. A later write may then take another path; it bounces and gets a survey of its own. The seed also had only 32 bits, so two of 77,000 surveyed
writes would as likely as not have shared one. It has 64 from behaviour 3.

`Admitted.EqualScriptsThatShareASurveyDrawApart` got 2 results from 8 clients, and now 8. A plan is 10 bytes longer.

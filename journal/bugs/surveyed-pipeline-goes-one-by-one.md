# A pipeline of surveyed writes went one for each round of the log

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Once [links](scripts-that-follow-each-other.md) had whole pipelines surveyed, 1,000 scripts on a cold leaderboard took 0.1 s in one run and 1.5 s in the next, where the last were refused. It was put down to a busy disk and to the pacing, and
two changes were made to that, of which neither was the cure. Their test passed too, until its rounds were made 20 ms long: then 4,000 scripts did not end in 10 s.

**Cause.** Admission sends the longest-waiting write first, as a probe. Only after the others did it take up the next one's survey, so behind a probe the queue looked unready. When the probe came back, the next became the probe. While surveys were still
ending, each woke admission again, which hid it; so did rounds of over 25 ms.

**Fix.** Whatever sends a queue's first write takes up the survey of the next.

**Test.** `Admitted.ScriptsWhoseUndeclaredKeysCanBeForeseenAreNotPaced`. It costs nothing.

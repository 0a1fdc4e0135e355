# An import said that it had every write after another client's flush

**How it showed.** Import mode ended only at a flush that emptied the whole cluster. So a `FLUSHDB` or a `SWAPDB` beside other databases went unnoticed, and the import exited with 0.

| option | verdict |
| --- | --- |
| Any other client's flush ends the mode | An application that flushes a database of its own would end an import for nothing |
| A marker among the database's records, which a flush would drop by itself | A cold read in each flush, and one more kind of record for every walk |
| **A bit for each database in which an import source has written** | Taken. A flush clears it, and a swap moves it. It is not cleared when the mode begins, since a resumed export builds on older writes |

**The first fix was not enough,** as a tester (a model) showed within the hour. With two shards, the busy one's import failed at once and was started again, which turned the mode back on. The quiet one looks only every 5 s, and then saw nothing amiss: 101 of 201 keys were there.
We thought of having the new import leave a mark if it finds the mode off. But two shards that start together both find it off. So the flush itself adds the mark to the list of imports.

**What stays.** Other clients' writes to the source's own keys are not noticed. That would take a bit for each key.

**Tests.** The three in `tests/test_import_mode.py` whose names have `flush` or `emptied`.

# A job that was sent again began anew each time

**Found by** a tester of large jobs (a model). A script over 150,000 cold keys got `TRYAGAIN` 20 to 60 times in a row, in a transaction on the strict port, or if it was given the time. The last two causes below showed while we read for more of the kind, and wrote the tests.

**Causes.** Whatever a write learns is lost when it is refused, unless its next try is known for the same job.

| cause | fix |
| --- | --- |
| A try took over a preflight only if all its bytes were equal, and a guard's number or a watch's version never is | They are compared by commands and database |
| With other arguments, each try made its own preflight. If the job is larger than the cache, the earlier ones did not make that any faster | A try keeps its *forerunner* going: an abandoned preflight of its kind that began with the same records. Once a try has been refused even after that has ended, the next borrows its findings |
| A heavy write bounces at its end if its reply has no room. Past its deadline it was then refused, and the next try got as little room | The need is kept by kind for a minute (`RoomNeeds`) |
| A write of under 4,096 records had no turn, however large they were. Those that could not be kept were read one by one in the log | One of over 144 records and 12 MB has a turn, in which they are read ahead |

**Not taken.** Letting any finished preflight of the same kind stand for the new one, with leave to meet anything, as is done while nothing is cold. The same script with another argument may read 150,000 other cold keys. A borrowed plan is enforced, so such a job only bounces.
Borrowing at once would save a try, but a job whose keys grow between tries would then leave each plan, where its own preflight gets it through.

**Measured.** The tester's cases run after 1 and 3 refusals, in 3 and 6 s.

**What stays.** A job that takes over a second to read, and of whose keys hundreds differ in each try, has no plan that holds.

**Tests.** `ResentJob.*`.

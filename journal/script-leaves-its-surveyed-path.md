# A script left the path that its survey had read

## How it showed

On a disk of 5 ms, a script walked a chain of 800 cold keys. Another client switched the chain between the script's survey and its run, and every node then read the other 800 one by one while all writes waited
(the case `admitted/path-changes-after-survey`). The manual admitted it.

## The cause

A plan allowed a *number* of records. The names were only fetched, and for a heavy write they were not even in its entry. A sibling: each ordinary command of a transaction added 4,096 records to
the allowance, which a script beside it could spend on a chain without any survey.

## The fix

From behaviour 3 a script's plan carries a filter of the names, a byte for each, and says how many others it may meet: its usual 32 and arguments, and an eighth of the plan up to 128. Past that it
bounces and is surveyed again. Ordinary commands beside a script add two records an argument. A script with 900 arguments could still walk the chain unsurveyed, so all that is now capped at 128 beyond the declared keys.

Names alone would starve honest scripts: thirty workers that each pop 500 jobs all survey the same 500, and a scan of a live keyspace never meets the same keys twice. So after a kind of script has
left its plan twice in 30 s, its node holds it only to the number again. If its survey had to read one by one, it keeps the filter, with an eighth of the plan to spare. Only the plan is replicated; how it was chosen is the node's affair.

Not taken: using the list of a heavy write's turn, which is in no checkpoint and so cannot decide an outcome; and counting only what is cold, which differs between nodes.

## Tests and cost

`Admitted.AScriptWhosePathChangesAfterEachSurveyHoldsUpNobody` switches four times: bystanders waited 4.0 s, and now under 1.2 s. `AScriptCannotWalkOnWhatItsTransactionWasGiven` has the sibling, and
`WorkersThatEmptyOneQueueAllGetThrough` the honest case. A plan grows by a byte a record, up to 256 KB. A restless script is surveyed twice more before it is let through.

## What is left

A script whose path changes after three surveys in a row, each of which found its own path warm, is held only to the number, and can still walk a cold chain in apply. So can one that declares hundreds of keys which do not exist (`tests/known/test_slow_scripts.py`).

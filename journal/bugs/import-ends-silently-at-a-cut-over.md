# A following import once ended without a word at its cut-over (open)

**Seen once,** in `test_random_writes_arrive_late_beside_stale_keys[deadlines_on_fields-0]`, on a busy machine. The test pauses the import, resumes it, and sends SIGINT at once.
The import ended at that moment with a status other than 0, and printed neither an error nor `has every write`. The test does not keep the status. The kernel logged no fault and no lack of memory.

**Not repeated** in 905 runs of that test's four seeds on shared clusters, 250 of this seed on fresh ones, or 400 with a random wait of up to 40 ms before the signal.

**Guesses.** A tool gives SIGINT back to the system before it prints its error, so a signal in between ends it silently. That would hide a failure, but does not say which. A signal from outside would also fit.

It did not claim success, so an operator would have run it again.

# One passing read error condemned a node's copy

**How it showed.** The case `outages/passing-read-error-keeps-the-copy`: one `pread` under a cold `GET` gives `ENOMEM`. The node said `diverged`, stopped serving and checked its whole copy against a peer's. A direct read has to pin memory, so a node near its cgroup's limit can meet this with a sound disk.

**Cause.** Every failed read reached the store as damage.

**Options.** Retrying in the store would take a change in each of its readers (point reads, cursors, merges, audits), and would leave out the log and the spool. All reads pass through two places, `read_fully` and the ring's completions, so the retry is there.

**Fix.** `ENOMEM`, `EAGAIN` and `EINTR` are retried every 10 ms for 5 s. `EIO` is retried twice only, since a failing disk may take seconds for each try. The ring waits on an alarm, so the loop and the other reads go on.

**What stays.** An error that lasts still costs a comparison of the whole copy, not of one range.

**Tests.** `async_reader_test.cc`. The ring's errors cannot be planted by replacing `pread`, so its test reads a page of an empty mapped file through `/proc/self/mem`.

# In `restore --skip`, a pop of several keys took from one that it had found empty

Found by: a tester of the fixes to `--skip` (a model), for `XREADGROUP`. It stood in the known issues. The other pops were found by reading.

**How it showed.** Trim a stream by mistake while workers read it together with another, and restore without the `XTRIM`: their reads consumed its entries, which no client saw. Likewise `BLPOP urgent jobs` emptied the restored `urgent`, and left the jobs
that it had really taken. So did `LMPOP`, `ZMPOP`, `BZPOPMIN`, and a script that pops one key or else another.

**Cause.** The [rehearsal](restore-skip-guesses-fates.md) noted a pop only if it had found nothing at all, and a script's pops only if all had.

**Fix.** Such a pop asks `Tally` about each key in turn. A key, or a script's pop, that had been tried only in vain is passed over as often as it was tried. One that had also given something in that command is left alone: a loop ends with a vain try, and emptying its first would end it early.

**Tests.** `test_a_read_of_several_streams_consumes_nothing_of_one_that_it_had_found_empty` and `test_a_pop_passes_over_the_keys_that_it_had_found_empty`. The test that a skip of no consequence leaves the digest as it was now also runs with these pops.

**Cost.** A restore notes 8 bytes for each key passed over. If the mistake had moved a job to a later key, the pop that took it there now leaves it in the first, as a pop of one key always did.

## Siblings

A tester (a model) found three more, on the real system.

- A script's vain pop was known by all its arguments, so `LMOVE jobs working:<counter>` was another pop on the kept data, and took the jobs. It is known by its key now.
- In a script with other writes, `HGETDEL` was no pop, and an `XREADGROUP` whose `NOGROUP` was caught had not been tried in vain. Both took something.
- A restore left out each try that had to wait, and so the consumer that it had made. Such a try is now an idle write. Not so under `ONCE`, where a try that found something in the replay would use up the number of the next.

Tests: `test_a_scripts_vain_pop_stays_so_whatever_its_other_arguments` and `test_a_read_that_waited_in_vain_makes_its_consumer`.

Another tester (a model) found that an `SPOP` which was run and then undone had used up draws, so the script's next one took other members than its client had got. It now asks before it draws (`test_a_vain_spop_shifts_no_later_draw`).

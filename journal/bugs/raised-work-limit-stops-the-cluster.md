# A raised work limit let one write stop the cluster

From behaviour 4 the limits are those of [large-jobs.md](large-jobs.md).

Found by: the review of release 0.3.0 (by models), on the real system.

`CONFIG SET work-limit-units` took up to a thousand million, and the error for too much work advised raising it. One script under such a limit held up all writes for as long as it ran, and every node lost
its lease (the case `admitted/raised-work-limit`).

Every node applies writes one after another, and a write must be answered in 2 s. The costliest loops take about a second at the default, so even twice that leaves no slack. From behaviour 3 a logged operation
gets the default million at most. The setting still lowers that, and still raises the limit for reads, which run in slices and hold up nobody. Refusing the setting would have taken that from reads too.

`Prices.OnlyAReadCanBeGivenMoreThanTheDefault` shows it. The cost: a write of over a million units that ran under a raised limit must be split.

`test_a_crash_names_the_operation_to_skip` kept its nodes inside an operation by a raised limit and an endless loop. It now does so with a script that logs into a full pipe, and which would leave its write if it were not skipped.

## Bytes

`work-limit-bytes` was left free, up to a fifth of the memory, and under 400 MB one script of 2 KB `SET`s once held up other writes for over 6 s. Units do not bound that: a unit pays for copying a kilobyte, and not for the fresh
memory that it lands in, nor for the wait of later writes until the disk has taken it. On a busy machine such scripts held a bystander for 0.09, 0.22 and 0.31 s at 45, 96 and 190 MB; the 6 s did not come again, and is 15 ms a megabyte.

From behaviour 3 a logged operation gets 128 MB at most, which is under 2 s even at that worst rate. The default of 48 MB would have been too little as a cap: the manual sends people to this setting for sorted sets with members of 10 MB side by side, and for a
`ZRANGESTORE` of 400,000. Charging units for bytes past the default was not taken, as it allows 300 MB to a command that does nothing else. Reads keep the whole setting.

`Prices.NorCanAWriteBeGivenHundredsOfMegabytes` shows it. The cost: a write that touches over 128 MB, such as `COPY` of a collection of over 60 MB, must be split whatever the setting.

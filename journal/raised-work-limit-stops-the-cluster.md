# A raised work limit let one write stop the cluster

`CONFIG SET work-limit-units` took up to a thousand million, and the error for too much work advised raising it. One script under such a limit held up all writes for as long as it ran, and every node lost
its lease (the case `admitted/raised-work-limit`).

Every node applies writes one after another, and a write must be answered in 2 s. The costliest loops take about a second at the default, so even twice that leaves no slack. From behaviour 3 a logged operation
gets the default million at most. The setting still lowers that, and still raises the limit for reads, which run in slices and hold up nobody. Refusing the setting would have taken that from reads too.

`Prices.OnlyAReadCanBeGivenMoreThanTheDefault` shows it. The cost: a write of over a million units that ran under a raised limit must be split.

`test_a_crash_names_the_operation_to_skip` kept its nodes inside an operation by a raised limit and an endless loop. It now does so with a script that logs into a full pipe, and which would leave its write if it were not skipped.

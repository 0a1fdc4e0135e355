# A firewall's refusal passed for an ended node

Found by: an engineer (a model), as what was left of [an earlier fix](recover-after-a-forced-removal.md).

**How it showed.** In simulation, a zone hung behind a firewall that refused calls to it, and only to it. A plain `recover --yes` admitted the dropped nodes of another zone, in 12 seeds of 12.
The hung nodes could still bear witness for a log without the new writes.

**Cause.** The command took a refused call for proof that no process listens at that address. Any box on the way can send the same packet.

**Fix.** A refusal counts only at a loopback address, where no network lies between. Elsewhere the command fails, and names `--absent-ended`, by which the operator states what it used to guess.

| also weighed | why not |
| --- | --- |
| Believe no refusal at all | On one machine the kernel's word is good, and `replicas/recover-does-not-admit-dropped-nodes` needs no flag there |
| Keep the guess and print it | That was the state before. With `--yes`, the order is given before anybody has read the line |

**Cost.** Between machines, one flag more, if only dropped nodes are left and the others were killed on machines that still run. Two tests in `LostZone` now give it:
`OneAlsoAdmitsNodesThatWereDroppedAndReturnAsTheOthersDie` and `NorDoesTheRemovalOfTheNodesThatHang`.

**What is left.** Members on several machines that advertise loopback addresses, through tunnels, are believed as before.

**Tests.** `LostZone.NorOneAroundTheZoneThatHangs`, and for loopback `test_on_one_machine_recover_sees_for_itself_that_a_node_has_ended`.

# `status` and `remove-node` misled while there was no leader

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

After a power cut in which one machine stayed dead, `status` said of the running nodes too "not heard from. Restart, or if gone for good run `lockstep remove-node`". And `remove-node` with a wrong secret waited 15 s, and said that there was no leader.

## The cause and the fix

Nodes report to a leader, and a replica that has restarted has no report of them. But it lists those that wait at it, and `status` now gives no advice about these. The commands that change members took every failure
to find a leader as passing. Now they end at once with the refusal, if a replica refuses the secret and none of the cluster answers.

## Tests

`test_status_does_not_advise_removing_a_node_that_waits_for_a_leader` and `test_only_holders_of_the_secret_get_in`.

# An export to its own cluster deleted every write

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A new cluster was given its own address in `--to`. Of 30 acknowledged pushes, 0 to 18 were left, and the export ended with 0.

## The cause

The first copy's `FLUSHALL` came back as an effect, for ever. Nothing compared the target with the source.

## The fix

Each connection asks for the target's cluster id, since a name or a proxy can come to lead elsewhere. Two clusters that are exported to each other loop likewise, so an export also refuses to pass on a write of its target's own bookmark. A ring of three is not noticed.

## Test

`test_an_export_does_not_write_to_its_own_cluster` and `test_nor_by_way_of_another`.

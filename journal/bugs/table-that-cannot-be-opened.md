# A table that could not be opened ended its node at every start

Found by: a tester (a model) who followed up leads.

## How it showed

Opening one table gave `EIO`. The node exited at each start, beside two sound peers. With the same table deleted, it repaired itself.

## Cause

Only a missing file counted as damage.

## Fix

So does an error of the device or the file system, which is one that has no status code of its own. A lack of descriptors or of rights does not, since a repair would cure neither.

## Tests

`ThreeNodes.OneWithTablesThatCannotBeOpenedRepairsItself`.

## Cost

None.

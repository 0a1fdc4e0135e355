# A late write left a target's field without its deadline

Found by: a tester of the connectors (a model), by reading; another showed it on the real system.

## How it showed

Two `HSETEX` with one deadline gave no `HPEXPIREAT` for the second. A target that had dropped the field made it anew, to last until the first cluster's sweep arrived, or for ever after a cut-over.

## The cause

A deadline that did not change was not recorded, but the command was marked as building on nothing.

## The fix

It is recorded.

## Test

`EffectsTest.NameTheDeadlineOfWhatTheyBuildOn`.

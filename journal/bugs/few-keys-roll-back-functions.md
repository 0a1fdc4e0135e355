# Getting back a few keys also brought back old functions

Found by: a tester of the tools (a model), on the real system.

## How it showed

The manual's steps, followed as written, put a function library back to the backup's version, and revived a deleted one.

## The cause

`import --replace` overwrites libraries too, which neither the steps nor the flag's help said.

## The fix

The steps now flush the spare server's functions, and the help says so. The import is unchanged, since one that is run again must bring the source's present libraries. There is no test.

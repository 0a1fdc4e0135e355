# After a password's rotation, a following tool ended at its next connection

Found by: a tester of the tools (a model), on the real system.

## How it showed

`export --follow` and `import --follow` got `WRONGPASS` when a node restarted.

## The cause

They read the file once.

## The fix

They read it for each connection, and keep the last password if it is unusable, as members do.

## Test

`test_an_export_takes_up_a_new_password`.

# With `--replace`, a key that had expired in the file deleted the live one

Found by: a tester of the connectors (a model), by reading.

## How it showed

The cluster's key was gone, and the import exited with 0.

## The cause

The key was restored with its deadline, which had passed.

## The fix

Such a key is left out, by the cluster's clock. With `--follow` it is not, since the source may yet put off its deadline.

A second tester (a model) found that a hash whose fields had all expired still deleted the live key. Such fields are now left out too, and a hash with no others sends nothing. It is still counted among the imported keys.
The first fix also [left half a key](import-keeps-half-a-key.md).

## Tests

`test_a_key_that_has_expired_in_the_file_replaces_nothing` and `test_a_hash_whose_fields_have_expired_replaces_nothing`.

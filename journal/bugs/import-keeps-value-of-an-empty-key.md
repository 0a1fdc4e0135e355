# An import kept the old value of a key that was empty at its source

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

Random commands with short deadlines were sent to Valkey 9.1, while an import followed it, was paused, and lost its leader and nodes. In 2 of 130 runs the cluster ended with a hash that had fields, where the source and a replica of it had none.

## The cause

The last write was `COPY old bag REPLACE`, of a hash whose fields had all expired. Valkey then has a `bag` without fields. The import rightly doubted the key and fetched it, but sent nothing for an empty collection, so
the value from before the `COPY` stayed. `--replace` did the same with a file that holds one.

## The fix

An empty collection deletes its key. Test: `test_an_empty_collection_leaves_no_older_value`.

The same runs showed consumers missing that an `XAUTOCLAIM` had made without claiming anything. Valkey does not tell its replicas of those, and its own replica lacked them too.

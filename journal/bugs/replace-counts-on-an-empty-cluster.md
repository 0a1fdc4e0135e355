# `import --replace` checked the room as if the cluster were empty

Found by: a tester of the tools (a model), on the real system.

## How it showed

Two files of 90 MB went into a cluster with room for 128 MB. The second filled it half way through, and every client's write got `OOM`.

## The cause

How much of the present data would be overwritten was not known, and was taken to be all.

## The fix

If the answer depends on it, the import scans the cluster, and sums `MEMORY USAGE` over the keys that stay. Counting all present data would refuse to run an interrupted import again.
The figure for a large collection is an estimate, and a user who may not scan gets the old check. The names of the source's keys take 10 to 20 bytes each meanwhile.

## Test

`test_with_replace_the_keys_that_stay_need_room_too`.

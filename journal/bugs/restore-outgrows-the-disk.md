# A backup could not be restored onto the disk that its node ran on

Found by: a tester of the operator's tools (a model), on the real system.

## How it showed

A node with `--disk 256mb` held 115 MB on a file system of 256 MB, and its keys were overwritten at random. The restore of its backup onto that file system ended with `No space left on device`. On a larger one it peaked at 364 MB.

## The cause

The restore told its store that the disk had a petabyte, so garbage and spare files gathered as if room were free.

## The fix

The store now keeps to the smallest `--disk` that the cluster had at the position being replayed, which the catalog knows. Going by the file system's free room was rejected: the result could then be larger than the `--disk` of the node that starts on it.

A fixed bound would stop for good where `--skip` leaves out a `FLUSHALL`, and the data outgrows it. So the bound is never less than about twice the data. If the store still waits for room and has written nothing for 3 s, it gets a quarter more; no test has reached that.

## Tests and cost

`tests/test_restore_room.py`: with a `--disk` of 64 MB the peak fell from 72 MB to 57. The restore merges more near the bound, as a node does; that test took 3.5 s before and 3.7 s after.

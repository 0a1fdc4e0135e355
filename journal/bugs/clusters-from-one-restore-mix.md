# Clusters from one restored directory shared an id

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

- The case `operating/two-clusters-from-one-restore`: a trial cluster and the real one were formed on copies of one directory. The trial's node
  served in the real cluster with the trial's data, and the trial's backup was extended from the real log.
- The case `consensus/init-from-used-directory`: a second `init --from` began the log again at the restored position, under nodes that had gone further.

## Cause

The id was drawn by `restore`, and the file that `init` reads stayed for good.

## Fix

`init --from` draws the lower half of the id (`feed/lineage.h`). A copy that no node has used is known by its empty roster. It joins any cluster of
that lineage, which all begin with the same data, and from then on has the whole id. The node removes the `restored` file when it joins.

The first attempt had `init` lock the directory and write a new id into it. Two old tests showed why not: nodes may be started before `init`, and
`init` may read another copy of the directory than the node runs on.

## Test

`test_clusters_on_copies_of_one_restored_directory_do_not_mix`, in `tests/test_backup.py`.

## Cost

A node of an older release cannot join a cluster that this release's `init --from` formed, on the restored directory. Clusters that already share an id keep it.

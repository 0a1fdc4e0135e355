# Aborting a stuck node did not always name the operation

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

`test_a_crash_names_the_operation_to_skip` failed in 3 runs of 12. A long operation runs in slices, and counted as running only inside one. A `SIGABRT` that came between
two printed no `--skip` line, which is the operator's only way past a script that never ends.

An operation now counts as running until its last slice. Cost: a crash with another cause between two slices names it too; the line only advises `--skip` if every node stops there.
The test is unchanged.

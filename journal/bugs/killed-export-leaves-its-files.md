# A killed export left its files

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

Each export that was killed left a partial file, and a directory with a whole copy of the data. A nightly job that a timeout kills would fill its disk.

## The cause

Both had random names, [so that two exports cannot mix](useless-backup-passes-for-good.md), and so no later export knew whether they were in use.

## The fix

Both now have the same random suffix, and the export locks the directory. An export first removes each pair of its file whose directory it can lock. It leaves an empty one, which may be about to be locked.
At first the partial file lay inside the directory. The case `operating/exports-overlap` then no longer saw it grow, and held without ever overlapping two exports.
A file without a name would need no sweep, but the copy is a store of many files.

## Test

`test_two_exports_to_one_file_leave_it_whole_and_nothing_else`.

# An export replaced a pipe or a link

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

`lockstep export --to` a named pipe ended with status 0. The pipe had become a file, and its reader would have waited for ever. A link was replaced too, and the file that it named kept its old data.
As root, `--to /dev/stdout` would have done the same to that link.

## The cause and the fix

The file is written beside its place and renamed, and only a directory was refused there. Now a link to a file is followed, and anything else but a file is refused before the work begins, also by `restore --rdb`.
The new file takes the old one's permissions, which it used to widen. The format cannot go down a pipe, since lengths are filled in afterwards.

Test: `test_an_export_replaces_nothing_but_a_file`.

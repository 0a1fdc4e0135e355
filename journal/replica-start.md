# Starting a replica without reading its log

## The problem

A start read every segment, to learn each entry's term, the control entries and where everything lies. With 2.9 GB a replica voted after 6.4 s, so 20 GB would take about 45.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Vote first, and read meanwhile | A vote needs the last entry and the members, which are in the control entries. |
| An index beside each segment | 1,280 more reads at 20 GB, and as many files to keep in step with recycling. |
| Save consensus's view of the committed entries | Storage would have to know what is committed, and a recovery can take that back. |
| **Save what the scan itself would have found, after every four segments** | One file, of about 1 MB at 20 GB by estimate. The scan goes on from its end, and replaces entries as ever. |

The outline is only a cache. It names its last frame's checksum, which depends on every frame before, so one of another history is ignored.

Damage in old segments no longer shows at the start. The promises already count damage from when it happens. The replica reads the rest in the background, and after a bad read it opens again by reading all.

## Result

With 2.9 GB on a shared disk, a killed replica voted 55 ms after its start, in one run. A replica on an empty disk still copies the whole log before it votes.

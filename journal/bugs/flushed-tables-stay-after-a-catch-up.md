# A catch-up across a flush left the flushed tables on the disk

Found by: a tester of the copies (a model).

## How it showed

A node was away during a `FLUSHDB` of 150 MB, and caught up by difference. Once the database was full again, its directory had up to 481 MB, with `--disk 400mb`.

## Cause

The catch-up marks the space as dropped, and leaves its tables in the manifest, as it reads none. Opening the store kept their files for that reason, but no run had them, so nothing counted or freed them.

## Fix

If opening finds such tables, it saves a manifest without them, and they go with the other strays. Handing them to the stack of runs would have freed them while the manifest on disk still named them.

## Tests

`CatchUp.TheTablesOfASpaceThatWasDroppedMeanwhileLeaveTheDisk`.

## Cost

One more save of the manifest after such a catch-up. During it they still count, so a difference that does not fit beside them becomes a whole copy.

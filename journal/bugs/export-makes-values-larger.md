# An export made values too large for a standby of the same size

Found by: a tester of the connectors (a model), on the real system.

## How it showed

Three sparse bitmaps of 65 KB filled a standby of 1 GB. A string that `APPEND` had grown to 7 MB was refused by small nodes. So was a largest field that had been joined to the `HSET` before it.

## The cause

Strings were spelled as they read, with their holes, and in commands of up to 10 MB. Elements were joined to a command whatever their own size.

## The fix

A long string is its last byte, and a `SETRANGE` for each piece that is not all zeros. A large element starts a command of its own.
That changes how a write's commands are counted, so a bookmark that 0.5.0 left in the middle of a write is refused.

## Test

`test_a_standby_of_the_same_size_takes_every_value_as_it_is`, and `EffectsTest.ALargeElementIsNotJoinedToOthers`.

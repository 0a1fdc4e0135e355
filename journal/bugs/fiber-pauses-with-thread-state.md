# A fiber paused with state that belongs to it still on the thread

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

A long script with a syntax error, or a library that never loads, ended every node on which another script ran at that moment
(`check failed: current_ == nullptr`; the case `commands/bad-code-beside-scripts`). A transaction whose reply passed the limit ended a
node beside a script that caught errors (`commands/huge-reply-beside-caught-errors`).

## The cause

A long operation runs on a fiber and may pause at any charge. Two things that belong to a call stack live in thread-local storage:

- The current script meter. `Meter::outside` cleared it around charges, but the compiler charged its failure directly, paused, and the next script found a meter set.
- The C++ runtime's stack of caught exceptions. Two fibers that each paused inside a `catch` ended each other's: `throw;` threw the other one's exception.

The rule was "never pause in a `catch`, or under a meter". `Txn::rollback` kept it. Three other places did not, and any charge is a pause.

## The fix

`Fiber::resume` swaps both with the thread on the way in and on the way out, so there is no rule left to keep. Moving the charges out of
the three `catch` blocks would have mended the cases, and left the trap for the next `catch`.

The other thread-local variables were read, and stay the thread's: the loop's latest time, the pool's running job, the allocator's counter and the cache of
HyperLogLog counts are never held across a charge, and the applier sets the running operation's id around each slice.

## Tests and cost

`Fiber.KeepsItsCaughtExceptionsToItself` and `Fiber.LeavesNoMeterBehindWhileCodeFailsToCompile`; both fail without the fix. It swaps 24 bytes twice a slice. No outcome or charge changes.
A cluster whose nodes 0.3.0 had ended so started with all its data.

# A step back of the boot clock stopped the timers

Found by: a review (a model). A tester (a model) showed it with a preloaded clock. We know no way to make a real kernel take such a step.

**How it showed.** After a step back of 30 s, a node that was cut off answered a write after 27.7 s.

**Cause.** The loop takes such a step out of its own time, but the kernel's timer then rings that much later. The loop sets the timer only for a deadline before the one that it remembers, and it remembered that in its own time.

**Fix.** It remembers it on the boot clock. After a step, every deadline comes before it. A process that nothing wakes still sleeps through the step, but any message ends that.

**Test.** `test_a_step_back_of_a_nodes_clocks_stops_no_timer`. The tests' wrong clock had converted each time when the timer was set, so no timer ever met a step. It now moves timers that are already set.

# The chart's way to grow a volume kept every member from starting

Found by: a review, and a tester of the operator's tools (both models).

**How it showed.** After `helm upgrade --set node.settings.disk=180gb`, as the manual says, every subcommand ended with `line 18: disk is set twice`. All pods share that file.

**Cause.** The chart wrote its own settings, and then the user's as more lines.

**Fix.** Each section is a map, in which the user's settings replace the chart's. The lines are now sorted, so the first upgrade restarts every member, as its new image does anyway.

**Test.** `test_the_program_takes_the_settings_of_every_value_that_the_manual_names` gives the rendered file to the program.

# The chart wrote numbers as floats

Found by: a tester of the operator's tools (a model).

**How it showed.** In a file of values, `drop-absent-after-s: 1000000` became `1e+06`, and `skip: 81234567.10` became `8.12345671e+07`.

**Cause.** Helm reads every number of such a file as a float, and templates print large ones with an exponent.

**Fix.** Numbers are written as JSON writes them. That cannot help `skip`: its last zero is gone before the chart sees it, and `.1` is another operation than `.10`.
So the rendering fails unless that value is in quotes.

**Tests.** `test_the_program_takes_the_settings_of_every_value_that_the_manual_names` and `test_an_operation_to_skip_keeps_its_last_zero`.

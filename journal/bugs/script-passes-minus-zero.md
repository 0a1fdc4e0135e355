# A script's -0 was no integer

Found by: the review of release 0.3.0 (by models), on the real system.

`redis.call('HINCRBY', key, 'gold', -price)` failed with "not an integer" when the price was 0 (the case `commands/script-subtracts-zero`). A number went to the command as a score is printed,
which keeps the sign of zero, and `-0` is not an integer's text. From behaviour 3 a script's -0 is passed as `0`. `Numbers.MinusZeroReachesACommandAsZero` shows both versions. It costs nothing.

# The wrappers gave up, or were refused, though the cluster was well

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

By reading them, and then with the tests below.

| | cause | fix |
| --- | --- | --- |
| A worker in `BLPOP` outlived one failover, and got `GaveUp` at once at the next, however much later. A pop that had just run was then lost | patience ran from the command's first failure | it starts again after an attempt in which the node gave a sign of life |
| Python: two clients whose users came from a credential provider got "this ONCE id belongs to another user" | clients share ids by `username`, which a provider does not set | a client passes over an id that was refused to it, and takes another |
| Node: a command with an array of 200,000 items hung for 30 s, and closed the shared connection again and again | its words were spread as arguments, and the stack overflow counted as a passing fault | they go as an array |
| Node: nothing worked with `enableOfflineQueue: false` | each attempt opens a connection and sends at once | the option is overridden |

Sharing ids by the provider object was rejected: a provider may change its user, and a program that makes one for each request would use up a new id each time. If the user
changes between two attempts of one write, the first may have run, so that ends in `GaveUp` and not in a new number.

The first version chose its id under the module's lock, so a write from a signal handler could hang for good; a review hit that within 5 s. A shorter stretch under that lock had the same fault before.
Ids are taken without it again, and it is reentrant (`test_a_signal_handler_may_write_at_any_line_of_another_write`).

## Tests

`test_a_long_wait_*` in `test_python_clients.py` and `test_node_clients.py`, `test_wrappers_whose_users_come_from_a_callback_keep_an_id_each`, and `once_options.js`. Debian's redis-py is older than credential
providers, so the test logs in from `redis_connect_func`.

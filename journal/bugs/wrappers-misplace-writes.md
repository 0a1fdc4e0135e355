# The wrappers wrote something else than they were asked to

Found by: the review of release 0.3.0 (by models), on the real system.

The cases `operating/node-wrapper-*` and `python-wrapper-script-in-pipeline`, and more of the kind found by reading. The cause is one: each wrapper says that it
takes its library's options and calls, but rebuilds the commands, and so passed by what the library does to them.

| what happened | why | now |
| --- | --- | --- |
| with `keyPrefix`, writes and reads went to different keys | ioredis finds no keys in `ONCE ...` | the wrapper prefixes the inner command, also under `STRICT` and in `watch` |
| a callback's source text was stored as an argument | it was taken for one | callbacks are called |
| a user with key rules could not connect | each connection began with `STRICT EXISTS ""` | reads are strict until one has been answered, as in Python. That needs no right of its own |
| a pipeline committed without its script | redis-py loads scripts only for its own `Pipeline` | the transaction is one, and sends the script as `EVAL`. Loading it first would leave a gap for `SCRIPT FLUSH` |
| a second user in one process got `NOPERM` | ids were shared by all clients of the same nodes, and an id belongs to its first user | ids are kept by user too |
| `SELECT` in a transaction changed the database until the next failover | only single commands were checked | it is refused |
| with a `db` that the node refused, writes went to database 0 | ioredis goes on after that | the error is thrown |
| `multi([...])` dropped its commands, and a second `exec()` ran them again | | as in ioredis |
| a command added by an upgrade was retried with no number | the table of commands is fetched once | an unknown command counts as a write |

Tests: `tests/node/once_options.js`; `test_the_wrapper_runs_a_script_with_the_rest_of_its_pipeline` and `test_wrappers_of_two_users_share_no_id` in
`tests/test_python_clients.py`. The last row has none. Cost: a script's text travels with each pipeline.

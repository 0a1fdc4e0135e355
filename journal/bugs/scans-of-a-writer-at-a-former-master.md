# A cluster client's scans were refused for a minute after its master had changed

**Open.** It showed once, in `test_cluster_clients_go_on_and_lose_nothing`, with twice as many busy processes as cores. The test passed on quieter ones.

**How it showed.** After a killed node had returned, redis-py 7.4 got `NOTRUN this node is not the master` for 240 scans in a row, until the next restart. Its other work went on.

**Cause, by reading.** [One refusal](one-moved-refuses-every-dbsize.md) is meant to make a client with two masters fetch the map. A connection that has written may get only `NOTRUN`, at which no library does that. Pipelines are not redirected, so they keep the pool's connections writers for ever.
Five `MOVED`s also make that library fetch the map, which is why it is rare.

| option | verdict |
| --- | --- |
| Answer the scan | The client would count every key twice |
| Answer `MOVED`, which is no refusal | A library that follows it scans the real master twice |
| Redirect the pipelines of a connection that owes a warning | Not tried. Some libraries then resend what has run |

# A node that the map listed as a replica said that it was a master

**How it showed.** StackExchange.Redis saw three primaries on the cluster port, and so each key three times.

**Cause.** `INFO`, `ROLE` and `HELLO` said `master` on every port, whatever the map said.

**Fix.** On the cluster port they go by the map of the client's address. We did not use the connection's own view, which `PUBSUB` goes by: that lags on purpose for a client with an old map, and a library asks for the role just to learn of a change.

**Test.** `Locator.OnTheClusterPortOnlyTheMasterOfAClientsMapSaysThatItIsOne`. The library itself was not run again.

# A plain client got MOVED for reading numbered keys

The deal of slots is gone: each client now has [one node](../one-node-to-a-client.md).

Found by: a tester of the clients (a model), on the real system, after a search for such keys by calculation.

**How it showed.** Once anyone had asked for the map, a plain ioredis client that read `user:0:name`, `user:1:name` and so on from one of four nodes got `MOVED` for `user:91:name`, and more later. There was no fault.

**Cause.** A connection counted as following the map after 20 to 26 different slots in a row that were all its node's, which random keys do once in 2^40. But CRC16 is linear. With some lengths of suffix the last digit
does not touch a slot's top bits, so ten keys are one piece of evidence, and three such decades in a row are common. The mark was for good, and the next key of another node looked like a sign of an old map.

**Fix.** A key of another node now speaks against the mark. It takes the mark away, and from then on the connection needs 128 slots in a row. If the deal has changed since the mark was earned, an old map may explain the key, and only one that no deal gave this node counts.

**The first fix went by the deal at the connection's start** (found by a model that tried to break it). After any restart of another node, an older plain connection was told as soon as it had the mark, and could not lose it. The redirect of `WATCH`
that came next then failed two in three of its watches for good. A connection is now redirected four times for a deal at most.

| option | why not |
| --- | --- |
| ask for 128 of every connection | a client with few keys would never be told of a dead node |
| count the linear rank of the slots, not their number | a client in cluster mode with numbered keys has a low rank too |

**Tests.** `ClusterMode.MovedGoesToNoClientWhoseNumberedKeysLieTogetherByChance`, `NorToOneThatWasConnectedAtAnEarlierDeal` and `AClientThatIsTakenForOneInClusterModeIsNotRedirectedForGood`.

**Cost.** A client in cluster mode that opens a connection with a map older than the deal, and sends keys that are neither the node's nor of its home, is not told on that connection. Nor is one told of a deal that came before it was recognised, except node-redis.

**What is left.** A plain connection all of whose keys, from its first on, are a few dozen of its node's cannot be told from one in cluster mode. If the deal changes just then, it gets `MOVED`.

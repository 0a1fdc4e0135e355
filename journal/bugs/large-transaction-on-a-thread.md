# A large transaction on a client thread got its node killed

**Found by** a tester of client threads (a model). 55,000 `SET`s of 400 bytes in one transaction took a full node of 256 MB to 264.

**Cause.** The cache makes room for the copies of a large request when the loop sees a connection grow. A transaction of small commands never needed the loop.

**Fix.** A connection whose transaction holds over 512 KB goes to the loop and stays there, as one with a single request of that size does. The node now peaks at 227 MB. Parsing such a transaction now takes the loop's time.

**Test.** `Threads.ALargeTransactionOfSmallCommandsIsGatheredOnTheLoop`.

# A crowd that connected over TLS stopped the node

**Found by** a tester (a model). While 1,500 clients connected to a node with an RSA key of 4,096 bits, a connected client's writes got errors, and the node lost its lease.

**Cause.** Each handshake's signature takes milliseconds, and the loop made up to 192 in one turn.

| option | verdict |
| --- | --- |
| One handshake in each turn | A write takes several turns, so each would still wait for several signatures, for as long as the crowd lasts |
| OpenSSL's asynchronous jobs, or a key method that signs elsewhere | Much plumbing, to move only a part of the work |
| **Run each call of `SSL_do_handshake` on a worker** | Chosen. Only this was built |

**Fix.** Until it is established, an accepted client's session reads and writes buffers in memory, and its socket does not read while the worker has it. It then gets the usual transport, so established connections pay nothing.
A port gives the worker 16 handshakes at a time. With all 192 queued, the second step of each would wait behind the others' signatures, and on a slow core use up its 5 s.
Members' handshakes stay on the loop: they sign nothing, and their callbacks read the secrets, which the loop changes.

**Measured,** with the node and the crowd on two cores of a busy machine: 1,443 handshakes in 20 s. Meanwhile all 912 writes of the connected client succeeded, each in under 50 ms.

**What stays.** One thread signs, so a node takes about a hundred such handshakes a second. An ECDSA key is many times quicker. A port keeps 2,048 waiting connections.

**Test.** `test_a_crowds_handshakes_leave_the_loop_to_other_clients`.

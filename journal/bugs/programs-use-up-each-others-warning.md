# Programs at one address used up each other's warning after MOVED

Found by: a tester of the clients (a model), as a regression from [counting the warnings](one-moved-refuses-every-dbsize.md).

**Cause.** Only a connection that had itself got `MOVED` was sure of its warning. A program's other connections drew on a count for the address, which any other program could empty. A node that was the master again for a moment also forgot that count.

**Fix.** Each connection that has used the node as its master is owed a warning of its own, which takes nothing from the count. The count is never forgotten.

**Test.** `Redirection.ProgramsAtOneAddressDoNotUseUpEachOthersWarning`.

**Cost.** A client that scans at its former master is told to fetch the map even if it has had no `MOVED` yet.

**What is left.** Connections that are opened after the move still share the count. They look like runs of `redis-cli`, which must not all be refused.

# Commands held copies that nobody was charged for

Found by: a test of the whole command table, written after a tester of memory (a model) had found [two such commands](script-arguments-are-copied-uncharged.md). The tester had also seen the peaks of `FUNCTION LIST`.

**How it showed.** The test runs each command, in forms drawn from its syntax line, with one huge argument, with many long or short ones, and on large data. It compares the allocator's peak with the charge.
Where nothing was charged:

| Commands | Held |
| --- | --- |
| About 50, given one argument of over 10 MB, which only a script can do | One to four copies of it: as a key for a search, to parse a number, or in an error that quotes it |
| `FUNCTION LIST`, `STATS` and `DUMP` | A copy of every library's source. With 88 MB of them, a node of 256 MB with a full cache peaked at 274 MB |
| `XDELEX`, `XACKDEL`, `XINFO` and `DUMP` | The names of all of a stream's groups |

**Cause.** Each copy was written for arguments and data of the size that a request can bring, for which a node has headroom.

**Fix.** Libraries are copied one at a time, in every behaviour, and the same node peaks at 232 MB. From behaviour 5 the names of groups are charged,
and `commands::run` charges three times for each argument that is longer than any value that can be stored. `APPEND`, `SETRANGE` and `RESTORE`, which take such arguments, pay for what they copy.

**What else was considered.** Mending each copy. They lie in helpers that have no meter, such as the parser of numbers, and the next command would bring its own.
Charging for every argument would refuse scripts that store values of legal size on small nodes.

**Cost.** A script that passes over about 24 MB in one argument, in 256 MB, now gets `too much work`, which it cannot catch. It used to get a miss or the command's own error. At first that also hit commands that copy nothing: see below.

**What is left.** Under behaviour 4, so during an upgrade, huge arguments are copied as before. Up to 10 MB an argument is still copied a few times for nothing. `XADD` holds [three times its entry](xadd-copies-its-entry-five-times.md).
The test passes over scans of keys, whose listings the cache counts, and over commands that the server runs itself.

**Tests.** `UnchargedMemory` and `UnchargedMemoryOnData`. `SEED` and `TIMES` in the environment give other and more forms.

**Charging no more than is held.** With the charge taken out, the test listed the commands that copy: those on hashes, sorted sets and places, those that parse a float, and those whose errors quote an option.
`ECHO`, `PING`, `PFADD` and the lookups in lists copy nothing, and now pay nothing. `PUBLISH` pays for the two copies that it holds. Any other still pays for three, though many hold one (`UnchargedMemory.NorIsItChargedForCopiesThatAreNotMade`).

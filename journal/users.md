# Users with rules

## The problem

A read-write user could run `FLUSHALL`, `SWAPDB` and `FUNCTION FLUSH`, and touch any key.

## The notation

The password file takes whole lines of Redis's ACL file, so that an existing one can be copied. Rules after `NAME KIND PASSWORD`
were not possible, since a password may hold spaces. The command table does not say which of a command's keys are read and which
written, so `%W~` is refused and a command that writes needs both rights: stricter than Redis, never laxer.

## Scripts

A script names its keys as it runs, on every node, and each node reads its own password file at its own time.

| option | |
| --- | --- |
| Log the user's name | nodes whose files differ for a moment would drift |
| Keep users in the replicated catalog | a second source of truth beside the file, and a way to decide which node's file wins |
| **Log the rules' text with each script or `SORT`** | built. It costs their length for each such request, and nothing for other commands or users |

The first two were rejected by reasoning. An older node cannot decode the rules, so such users' scripts are refused until behaviour version 2 is in force.

## What the comparison with Redis found

The test gives Redis and Lockstep the same users and requests, alone, in transactions and in scripts, and compares the categories of
all shared commands. Deriving `@admin` from our own flag had left `CONFIG GET`, `CLIENT LIST` and nine others out of `-@dangerous`. It also caught a crash of all
nodes, from charging for the rules while the script's meter was switched off.

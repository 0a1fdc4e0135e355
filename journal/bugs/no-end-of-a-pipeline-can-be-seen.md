# Why a node cannot always keep a library from sending a pipeline twice

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

`Refusals` guesses from pauses where a pipeline ends, and each new guess has brought a regression. We looked for a rule that needs none. There is none, unless a node may refuse what clients ordinarily do.

## What a node can see

It sees bytes and their times, and TCP's acknowledgements. The client's kernel acknowledges a reply whether or not the program has read it, and a proxy's does so before the program even has it. RESP has no mark for the end of a pipeline.

## Pairs of histories that look alike

In each row the node gets the same bytes at the same times, and must act differently.

| what it sees | one history | the other |
| --- | --- | --- |
| A write that it answers, a pause, and in an outage another write | One pipeline, delayed by the network. A close has go-redis or redis-py send both again, so the node must never invite that | Two requests. The second is behind no write, so it is owed an error that libraries retry, and its client leaves a node that is cut off only at a close |
| Writes without end, through an outage | One long pipeline, which must not be closed | A shared connection, which must be closed, or it stays there while other nodes serve |
| A write that it answers, and then a signal to stop | The rest of a pipeline is on its way, so the node must stay | A pooled connection is idle, so the node must end. Whenever it does, a longer delay gives the first history |
| Cut packets without end, at a stop | One pipeline, which must not be closed | Separate jobs, which could be closed at once |
| Replies to writes that TCP does not take, at a stop | [A slow reader](steady-reader-looks-paused.md), whose window opens after 10 s, and who would lose what it has popped | A client that never reads, and only delays the stop |
| A watched `EXEC`, its reply acknowledged, a clean close, and the same commands unwatched on a new connection | [A proxy has dropped the reply](shutdown-passes-for-a-clean-close.md), so they must not run | A program does the same again on purpose. No connection broke, so only its own watches may discard it |
| `WATCH`, a blocking pop, and an outage, on the plain port | A worker that has forgotten `UNWATCH`, and dies of an error | [A transaction](watching-waiter-gets-an-error-in-an-outage.md), which after a close runs unguarded, perhaps on another node |

Where one side loses or doubles a write and the other only waits or gets an error, the node takes the safe side for as long as it can bear: the last row for ever, the others for seconds.

## What we tried

Both rules were built, and run against the server's tests.

| rule | what it mends | what it breaks |
| --- | --- | --- |
| A connection that has ever written gets only `NOTRUN`, and is never closed in an outage | Both tests of an outage that are expected to fail | No writer leaves a node that is cut off (`LostLog.MovesAClient...`, three tests), and a lone write gets an error that nobody retries (`LostLog.InvitesAResend...`, two) |
| A node that stops keeps a writer until that has been silent for 250 ms, or for 8 s | `Stop.DoesNotCloseAPipelineWhosePacketsAllEndWithACommand` | Any busy client holds each stop for 8 s, where it takes 0.1 s (three `Stop` tests). By reasoning, the close then cuts a pipeline as often as it would have at first |

Together they failed 18 tests, and mended 3. Neither was kept.

A client can supply what is missing: [`ONCE`](../../docs/guide/connect.md#exactly-once) makes a resend harmless.

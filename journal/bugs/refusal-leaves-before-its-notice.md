# A refusal could leave before its notice

Nodes now [skip only what crashes them all](../skip-only-what-crashes.md), and log no notices.

Found by: the engineer who bounded the memory of withheld replies (a model), by reading; shown on simulated time.

## How it showed

`OOM` and `NOSCRIPT` wait for [their notice](skip-changes-which-writes-find-room.md), and so do the later replies of their connection. Past 1 MB of those, all left at once. If the node died within that round, the log never got the notice, and a replay
with `--skip` ran a write whose client had been told that it had no effect.

## The options

| option | |
| --- | --- |
| answer `INDOUBT` at once | true, but a pipeline of an `EVALSHA` and a large read would never learn that it has to load its script |
| give the replies to the server, which can spool them, and hold its socket | if the notice does not come, the refusal is deep in a spooled run and cannot be replaced. Closing makes libraries send the pipeline again |
| bounce the request whose reply has no room | every node must decide alike, so the bytes that wait become replicated state, which a lost notice would leave stuck |
| **let apply wait, but not for ever** | |

## The fix

Waiting had been rejected because the notice lies behind the waiting operation. But it need only be committed, not applied, so the applier now looks for it in entries as they arrive. Past 1 MB, apply waits for that, which is one round.

A node with a long backlog takes no entries, and the log may be down. So after 400 ms the oldest refusals are answered `INDOUBT`, which is true in a replay too, and the replies behind them leave as they are. Apply does not wait again until some notice has come.

Tests: `LargeWithheldReplies` in `withheld_test.cc`.

## Cost

The node's other writes wait a round for each megabyte of replies behind refusals, and its memory holds one reply beyond that megabyte. Other refusals leave a little sooner than before.

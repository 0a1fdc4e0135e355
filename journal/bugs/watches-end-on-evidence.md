# A watch ends only on evidence

## The problem

A library sends a transaction again if it has not read the reply. Release 0.5.0 ended a watch when it guessed that the reply had been read, and testers lost or doubled an update past each guess.

| sign | verdict |
| --- | --- |
| TCP has acknowledged the reply | No: [a proxy's kernel, or a stalled client's, does that](reply-dies-with-the-proxy.md) |
| A minute has passed | No: [clocks jump](clock-jump-ends-a-watch.md), and a stall has no bound |
| A further `WATCH` | No: [it may be pipelined](next-watch-ends-the-guard.md) |
| Any command that arrives after the reply has left | No. This was the testers' proposal. But ioredis writes each command at once, so a program that is busy for seconds goes on sending and reads nothing |
| A close without a reset | Only [if it follows the reply](close-before-the-reply-ends-a-watch.md), all output has arrived, and the watch is not left behind |
| `QUIT` | Yes, even pipelined: a client that quits does not connect again |
| A later check-and-set: its `WATCH` came after the reply, and its `MULTI` only after the reply to that | Yes. It has no point unless its client reads in between, and replies are read in order |

redis-py shuts down its sending side before it drops what is unread, so its reset follows a close that looks clean. Our first version ran such a resend twice. A node now waits 50 to 100 ms for that reset.
To trust no close at all, each short connection would leave a watch for a minute, and 400 of them a second would fill the table.

## What bounds them

Room does, and not time. A connection keeps 16 finished watches, besides those of the pipeline that is arriving, which matters only to clients that send `WATCH` and `EXEC` together.
Once the table is a third full, each node keeps its share of that third, the newest. With a half, the watches of a restarted cluster and its new ones would pass three quarters, where the table begins to discard by address.

## Seeing the reply

The node used to work out, by a timer, when the reply to `EXEC` had probably been made. Now a watched `EXEC` waits for its answer as `WATCH` does, so the moment is known.
A transaction's destructor used to end its watch, whatever had dropped it. Now only `UNWATCH`, `DISCARD`, `RESET` and `QUIT` do, so an `EXEC` that is refused before it gets its guard ends nothing.

## Cost

- Nearly every connection that has made a check-and-set holds an entry of the table, about 45 bytes in a checkpoint. It is not tied to the main loop for that.
- After a break, a transaction without a watch gets `INDOUBT` for a minute if it has the very commands of that connection's last watched one.
- What is pipelined around a watched `EXEC` takes one more round of the log on each side.
- One `poll` for each watched `EXEC`, and a timer of 250 ms while a node holds a watch.

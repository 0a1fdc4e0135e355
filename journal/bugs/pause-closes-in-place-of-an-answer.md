# `CLIENT PAUSE` closed connections in place of answering their writes

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** During a pause, a client that sent 30 MB of `SET`s got no reply at all, and a closed connection. So did one that sent an `INCR` and closed its sending side. A client with a long pipeline under way
was closed as the pause began, after some of that pipeline had run, and libraries send all of it again after a close.

**Cause.** A held connection that cannot read on would not learn that its client has gone, so it was closed. We had [turned down refusing it](../compatibility.md), since a refused `MULTI` would let the rest run bare. And "cannot read on" was taken from
whether it was reading just then, which a busy pipeline is not, though it has room.

**Fix.** It is judged only once it has been held. Then all that it has sent is marked as refused and dispatched as usual, so `MULTI` succeeds and `EXEC` gets the refusal.

**Tests.** `Dispatch.APauseHoldsAPipelineThatIsUnderWay` and `APauseRefusesWhatItCannotHoldAndClosesNothingInPlaceOfAnAnswer`.

**Cost.** Such a connection's commands that need no data, such as `ECHO` or `SELECT`, are answered during the pause.

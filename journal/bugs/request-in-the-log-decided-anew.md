# A request that was in the log was decided anew

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A transaction with a `PUBLISH` ran twice if the behaviour version rose while it was in the log, which happens at the end
of an upgrade from 0.2.0 and just after a new cluster begins to serve. A `BLPOP` took its element and replied `NOPERM` or `NOAUTH` if
the password file changed meanwhile. The cases are `ordering/transaction-at-change-of-behaviour`,
`ordering/user-removed-while-pop-is-in-the-log`, `access/pop-while-rules-change` and `access/exec-while-rules-widen`.

**Cause.** A command that goes on after its request (`Connection::ask`) stays in the inbox, and each wake parsed and dispatched it from
the top. Every check ran again, on a world that had moved. `EXEC` also chose again between its two paths, and the other path proposed it a
second time.

Reading for more of the kind found three:

- The request was parsed again under the limits of the moment. After a removal of its user those are a stranger's 1 KB, so a longer
  pop got `NOAUTH`. The same would follow when a smaller node joined and lowered the limit.
- A rejection while the request was still in the log ended the command, and the answer that came later was left for the next one.
- `CONFIG SET` validated its arguments again, some of them against values that change.

**Fix.** A request whose question is in the log is not dispatched at all. Once a write has been answered, the request goes straight to its
handler, past every check. `EXEC` and `CONFIG SET` keep their decision in their job. A request that was found whole is not measured again.

A request that has had no effect is still judged each time, on purpose: a `SUBSCRIBE` that waited for the log, or a waiting pop before
its next try, must not go on with rights that are gone. A first design froze the verdict at the first dispatch, and would have let both through.

**Tests.** `DecideOnce.*` in `src/node/server/decide_once_test.cc`.

**Cost.** Two branches for each request.

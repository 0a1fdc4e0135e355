# Three rejections left a connection in the wrong state

Found by: a tester of the clients (a model), on the real system.

Each took a short cut past the usual end of a request.

| How it showed | Cause, and fix | Test |
| --- | --- | --- |
| `EXEC` after a refused `WATCH` said `NOTRUN`, but what was behind it ran | It was a plain error with that prefix. It is now a refusal | `Pipeline.WhatIsBehindATransactionWhoseWatchWasRefusedIsRefusedToo` |
| After `CLIENT REPLY SKIP` and an oversized request, the next reply was lost too, so all later ones were off by one | A request that is never parsed did not count as the skipped one. It does now | `Limits.AnOversizedRequestUsesUpTheReplyThatWasToBeSkipped` |
| Under `OPTOUT`, a read behind `CLIENT CACHING NO` and a rejected command was not tracked, so its cache stayed stale | The wish ended with the next command that *ran*. A rejection now ends it too | `Tracking.ARejectedCommandUsesUpTheWishNotToCache` |

The fixes cost nothing.

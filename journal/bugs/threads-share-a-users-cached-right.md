# Client threads filled a user's cached right to ONCE without a lock

Found by: a review. Nobody saw it go wrong.

**Cause.** The right is worked out when it is first asked for, and was kept in two bytes that any thread wrote. Another could see it as known before it was set, and answer `NOPERM`.

**Fix.** It is one atomic byte.

**Test.** None: the window is two stores wide.

# A watched transaction ran twice when its reply died with a proxy

Found by: a review, and shown by a tester of the clients (a model). HAProxy stood for 0.3 s and died. The resent purchase gave a second sword, and left -100 gold.

**Cause.** The watch of an `EXEC` that had run ended when TCP acknowledged the reply, which the proxy's kernel did.

**Fix.** A watch [ends only on evidence](watches-end-on-evidence.md).

**Test.** `WatchLeftBehind.ByAnUnreadReplyWhateverWasSentBehindIt`.

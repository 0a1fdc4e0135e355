# A removed user's pipeline was closed unanswered

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** Found by reading. When a user was removed, the writes that its connection had sent and the node had not yet started got no reply, only the close. None had run, but
its client could not know that.

**Fix.** The connection answers all that it has received, with `NOAUTH`, and closes then.

**Test.** `Rules.ARemovedUsersPipelineIsAnsweredBeforeItIsClosed`. It cost nothing.

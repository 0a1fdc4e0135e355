# An outgrown node ended because its donors were busy

Found by: a review, by reading. It was not seen on real processes.

**Cause.** A node that lacks the memory for an old operation needs a peer's later copy. It ended as too small if none was offered in 4 s, though donors decline while they are busy or short of room.

**Fix.** It goes on asking while the leader says that another node serves.

**Test.** `RecoveryTest.ItWaitsForAPeerThatServesButDeclinesForAWhile`.

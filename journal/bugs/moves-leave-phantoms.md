# Moves left addresses in the crew that had no disk

Found by: a tester of the fixes to the log (a model), on the real system. No release had it.

**How it showed.** Three nodes restarted with addresses from a pool: 0, 1, 2, then 1, 2, 3, and so on. Each time one address stayed counted. After four the log filled, and after a restart of everything there was no leader.
A node that moved to other machines while it was catching up left its addresses behind too.

**Cause.** The [new rule](which-disks-count.md) looked for a move only at addresses outside the crew. We had written that down as a small cost, without seeing that it adds up.
And it knew an abandoned seat only by the nonce, which differs between machines.

**Fix.** A directory that moves to a member's address replaces that member, and is then a newcomer like any other. A seat at which a directory never arrived ends with the next move, or is dropped without entering the crew.
A removal no longer gives its place to a seat outside the crew, which may be such a one.

**Tests.** `Crew.SoDoThoseThatGetEachOthersAddresses` and `AnAddressAtWhichADirectoryNeverArrivedDoesNotStayInIt`.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).

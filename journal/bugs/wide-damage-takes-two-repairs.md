# A node whose tables were all damaged went out of service twice

Found by: `ThreeNodes.OneWhoseTablesWereDamagedWhileItWasAwayEndsWithASoundCopy`, when writes began to [take a round more](witness-stands-still-with-the-leader.md).

**How it showed.** The node replaced one table, served, met the next damaged one at once, and repaired itself again. No answer was wrong.

**Cause.** A first repair reads only the table that failed. The test had passed because it met another table first, whose repair fetched everything.

**Fix.** A first repair also reads the oldest other table, and all of them if that is damaged too. Reading all every time would keep a large node away for long over one bad sector.

**Cost.** One more table is read.

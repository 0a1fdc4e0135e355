# Abandoned seats filled the log

Found by: a tester of the log (a model), on the real system.

**How it showed.** Each of three nodes crashed and returned at a new peer address. All served, but the log filled and refused writes for five minutes.

**Cause.** Three of six seats are no majority, and abandoned ones went early only if they were over half.

**Fix.** A directory's old seat ends as soon as it has [arrived at the new address](which-disks-count.md). And where exactly half of the nodes are really away, they are dropped after 15 s once the log is half full. They still count, so that risks no data.

**Cost.** Such a node then no longer holds back an upgrade or limits the data, as after any drop.

**Tests.** `Crew.NodesThatMoveTakeTheirPlacesAlong` and `AnAbsentHalfHoldsUpAFillingLogOnlyForAsLongAsARestartTakes`.

**Since 0.7.0** moves and labels are gone, with their tests: [a new address is a new member](../a-new-address-is-a-new-member.md).

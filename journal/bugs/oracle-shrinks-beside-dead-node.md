# The oracle shrank to two live voters beside a dead node

- **Found by:** the independent test of decommissioning, a model, which saw it once.
- **How it showed:** one of six nodes was dead and not yet due, and two others were decommissioned. The oracle went from five voters, four of them live, to three, one of them the dead node. Any further failure would have stopped all transfers.
- **Cause:** only the shrink from six voters waited for an absent node, and only for one of its own voters. The shrink of the oracle and placement from five to three is a repair, which had no such condition.
  A shrink from six also chose three voters instead of five if the fifth node was down and no voter yet. The running move checked its remaining voters only for six.
- **Fix:** one condition, `mustDelayShrink`, for both rules. No range shrinks while any node is down and not yet due, or while one of its voters has just returned.
  A final range still waits only for its own voters, because a large cluster always has some node down. A running shrink to three voters also ends if one of them dies.
- **Cost:** such a decommissioning lasts until the dead node returns, is due, or is decommissioned too. Five voters with one due and one other dead node keep both until the second is due.
- **Test:** `TestNoRangeShrinksUntilADeadNodeReturnsOrIsDue`, `TestPlannedShrinkOfFiveVotersEndsIfARemainingVoterDies`.

# A cut link moved no leader after an earlier cut

**Found by** the independent history test, a model.

**Symptom.** A gateway's link was silent for 0.6 s. When another was cut 3 s later, all its transfers failed until that link returned.

**Cause.** Two of three links within 5 s make a gateway degraded, which it stays while any link is cut. Nodes ignore the reports of a degraded gateway.

**Fix.** Such a gateway stays unready, but its reports count while it reaches most nodes, and at least a third of its links have had no recent cut.
It withdraws them if a range is still behind the cut a second later.

**Test.** `TestLeaderLeavesCutLinkAfterAnEarlierCutOfAnother`.

**Cost.** Links that fail in turn move leaders twice instead of once.

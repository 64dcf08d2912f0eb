# A cut link moved no leader after an earlier cut

**Found by** the independent history test, a model.

**Symptom.** A gateway's link was silent for 0.6 s. When another was cut 3 s later, all its transfers failed until that link returned.

**Cause.** Two of three links within 5 s make a gateway degraded, which it stays while any link is cut. Nodes ignore the reports of a degraded gateway.

**Fix.** Such a gateway stays unready, but its reports count while it reaches most nodes, and none of its links has returned for 2 s.
It withdraws them if a range is still behind the cut a second later.

**Wrong guess.** The first version required only that a third of the links had no recent cut. A gateway that lost 30% of its packets then degraded three nodes.

**Test.** `TestLeaderLeavesCutLinkAfterAnEarlierCutOfAnother`.

**Cost.** None. A cut within 2 s after the end of another still waits for the rest of that time.

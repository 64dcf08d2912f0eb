# A lost server that returned first kept its replacement out

**Found by** the independent review of the fixes for returning servers, a model.

**Symptom.** The replacement, at a new address, was refused for as long as the lost server ran.

**Cause.** Placement protected a live holder of a name even from a higher server generation.

**Fix.** It protects it only from an equal one.

That caused a bug, which a later review, also by a model, found. The refused server counted as dead although it voted, so ranges that needed its vote were
shown as unavailable and never repaired. It now counts toward their quorum while it keeps reporting.

**Test.** `TestReplacementTakesTheNameFromALostServerThatHasReturned`, `TestRunningReplacedServerGivesRangesTheQuorumForTheirRepair`.

**Cost.** None.

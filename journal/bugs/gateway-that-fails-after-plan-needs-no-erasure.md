# A gateway that failed during a range recovery needed no erased disks

**Found by** the independent test of the changes to range recovery, a model.

**How it showed.** A gateway answered the first call of `range recover`, and was killed before the exclusion. The recovery completed without `--disks-erased`.
The gateway later started beside the two excluded nodes, showed an old balance, and committed a request key again.

**Cause.** The check ran only while the plan had a force of the oracle, and used the answers from before that force. A repeated command has no such plan.

**Fix.** The replay repeats the check for the gateways that have supplied no outcomes, which is the step in which a gateway saves the exclusions. The oracle's epoch shows that it was forced with a possible loss.

**Cost.** Its lost voters are no longer known then, so any two nodes that are down or excluded count as their majority, also in a later recovery. The command can thus ask for the flag without need.
If only the oracle and placement were lost, no range is incomplete, so the cluster already serves when the command fails and asks for the erasure.

**Test.** `TestGatewayThatFailsAfterThePlanRequiresErasedDisks`.

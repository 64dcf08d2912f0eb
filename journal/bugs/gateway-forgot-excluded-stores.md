# A restarted gateway served the history of excluded stores

**Found by** the independent test of suspected bugs, a model.

**How it showed.** After a power loss, two excluded nodes and the gateway that had run the recovery served an old balance, and a key paid again.

**Cause.** Routers kept the excluded stores only in memory.

**Fix.** Each gateway saves them in `excluded-stores.json`, and the command waits for that. Routers also drop a late response on an excluded route.

**Test.** `TestRestartedGatewayRejectsExcludedStores`, `TestExclusionFileSurvivesRestart`.

**Cost.** One small file. A gateway does not start if it is unreadable.

**What remains.** A gateway that was down throughout, and then reaches only the excluded nodes, sees a cluster with one dead node, which must serve. No fix is possible, so the operator must name such a gateway as lost.

## Beside a gateway that knew

**Found by** a model that checked that argument. It holds only while no process that knows of the exclusion reaches the excluded nodes.

**How it showed.** In the simulation, the survivor was down. A gateway that had saved the exclusion refused the two excluded nodes, but they kept running, and served a second gateway.

**Cause.** Only nodes told a store that it was excluded.

**Fix.** A gateway answers the witness report of an excluded store as a node does, and the store retires. Gateways learn exclusions only from nodes, so none is new.

**Test.** `TestInformedGatewayRetiresExcludedStores`. The two tests of the routers now lose those answers, so that the excluded nodes keep running there.

**Cost.** None.

## A gateway that was down during the recovery

**Found by** the independent test of the listed bugs, a model. One rack with the oracle's majority and a gateway failed, and was named in the recovery. After a later outage it
started first, with its disks. Its gateway showed a balance without a transfer that had a receipt, and paid that key again. Neither the command nor its help had mentioned the disks.

**Fix.** No process that missed the recovery can know of it, so the command now refuses that state: if a gateway is silent and the lost nodes can form the oracle's quorum, it needs `--disks-erased`.
A lost node that already answers with an empty disk does not count. `--dry-run` prints the refusal and still lists the ranges, so that nobody erases a disk before seeing the plan.

**Remains.** A gateway that is added later, or that could not save the exclusions, is as uninformed. The command warns of the latter.

**Test.** `TestRecoveryWithoutAGatewayNeedsErasedDisks`.

**Later.** Three checks for a gateway that was silent, unregistered or cut off still missed one that is added after the recovery. The flag is now always required if the lost stores hold the oracle's majority,
and those checks are deleted. The preview of missing records precedes that refusal, so nobody erases a disk that it would have asked for (`TestLossOfTheOracleMajorityNeedsErasedDisks`).

# A restarted gateway served the history of excluded stores

**Found by** the independent test of suspected bugs, a model.

**How it showed.** After a power loss, two excluded nodes and the gateway that had run the recovery served an old balance, and a key paid again.

**Cause.** Routers kept the excluded stores only in memory.

**Fix.** Each gateway saves them in `excluded-stores.json`, and the command waits for that. Routers also drop a late response on an excluded route.

**Test.** `TestRestartedGatewayRejectsExcludedStores`, `TestExclusionFileSurvivesRestart`.

**Cost.** One small file. A gateway does not start if it is unreadable.

**What remains.** A gateway that was down throughout, and then reaches only the excluded nodes, sees a cluster with one dead node, which must serve. No fix is possible, so the operator must name such a gateway as lost.

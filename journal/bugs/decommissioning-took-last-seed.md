# A decommissioning took the last seed of a gateway

**Found by** the independent scale and durability tests, both models.

**Symptom.** `init remove` succeeded, and a gateway never found the cluster again. It had been stopped, or its disk was full.

**Cause.** A new placement leader took a gateway that it had not heard from for live. A process learns that it cannot save seeds only when they change, which is after the check.

**Fix.** A new leader waits until it knows the gateways. The commands repeat the check when the nodes are empty, and every process must then have saved a remaining seed.
Periodic test writes were rejected: the disk can fill after any of them.

**Test.** `TestNewLeaderDoesNotTakeSilentGatewayForAbleToLearnSeeds`, `TestDecommissioningEndsOnlyOnceOtherSeedsAreSaved`.

**Cost.** The commands can take one more check-in, a second. A caller of the HTTP API gets the last check by repeating its call.

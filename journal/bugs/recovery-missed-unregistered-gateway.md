# A range recovery needed no erased disks for a gateway that only its key showed

**Found by** the independent test of the operator's tools, a model.

**How it showed.** A gateway was added while placement's survivor was down, and failed with two nodes. The operator's cluster file lacked it. The report named it as silent,
but the command completed without `--disks-erased`. That gateway later started beside the excluded nodes, and paid a key again.

**Cause.** The guard took its gateways from the cluster file and the registry, while the report also knew the holders of active signing keys.

**Fix.** The guard follows the collection of the facts, and adds those holders, also if no range is incomplete. The same mistake counted a gateway as informed if it answered the command
through the lost nodes. Each now reports the exclusions that it has learned.

**Cost.** A removed gateway whose key was not revoked makes the command ask for the flag.

**Tests.** `TestUnregisteredGatewayRequiresErasedDisks`, `TestGatewayThatReachesOnlyLostNodesRequiresErasedDisks`.

# An interrupted `accept-data-loss` could not be repeated beside a stopped gateway

**Found by** the independent test of the operator's tools, a model.

**How it showed.** After an interruption before the oracle's force, each repetition asked for the name of a stopped gateway that it had been given.

**Cause.** A repetition dropped all names, to exclude no further store.

**Fix.** It drops only the node's.

**Test.** `TestRepeatedAcceptanceKeepsStoppedGateways`.

# A rolling restart cancelled a decommissioning

**Found by** the independent operator test, a model.

**Symptom.** A server was slow to return, and the operator decommissioned it. It then became active again and got replicas.

**Cause.** The command ended its drain with an undrain, whatever the state was by then.

**Fix.** It reads the state first, and leaves a decommissioning alone. One that starts between the two calls is still cancelled, and its command reports that unless the node was already empty.

**Test.** `TestRollingRestartRespectsDecommissioningAndInvalidCredentials`.

**Cost.** None.

# A system range could shrink onto two drained nodes

**Found by** the independent scale test, a model, from the code. Only a unit test has shown it.

**Symptom.** Going from five voters to three, the oracle could keep two that may stop at any time.

**Cause.** The choice considered only liveness and racks.

**Fix.** Drained voters leave first while they would be more than a minority.

**Test.** `TestShrinkingSystemRangeKeepsAQuorumWithoutDrainedNodes`.

**Cost.** None.

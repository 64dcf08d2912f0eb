# A decommissioning made placement forget the drain

**Found by** the independent scale test, a model.

**Symptom.** After `drain A` and `decommission A`, `drain B` was accepted. With both stopped, 188 to 382 of 800 ranges had no majority.

**Cause.** A node has one state, and the check counted only `draining` as stopped.

**Fix.** A decommissioning node counts toward no quorum of a drain's ranges.

**Test.** `TestDecommissioningNodeCountsAsStoppedUntilItIsEmpty`.

**Cost.** A node that shares a range with a decommissioning one cannot be drained until that range has moved.

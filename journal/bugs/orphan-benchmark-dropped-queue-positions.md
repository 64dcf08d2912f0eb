# The orphan-lock benchmark read wrong balances

**Found by** a model's rerun of the three failures that the bank requires Kalden to survive.

**Symptom.** `stallbench orphan-locks-killed` and `orphan-locks-silent` failed with `account=… has balance=…, expected …`, also on 0ed8e51.

**Cause.** The benchmark, not the product. Its coordinator sends through a gate that holds back the results of prewrites. The gate sent them with `Send`, so
no result had a queue position, and the oracle recorded position 0 for each commit. Leaders number every write, so reads took these locks for later ones
and skipped them. A gateway sends every prewrite with `SendQueued`, and has no such gate.

**Fix.** The gate uses `SendQueued`, drops only the acknowledgement, and passes each result on with its position.

**Test.** `TestCommitGateHoldsResultsAndKeepsTheirPositions`, and both scenarios.

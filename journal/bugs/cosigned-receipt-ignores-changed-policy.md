# Cosigned calls ignored a change of a witness's key

**Found by.** The independent test of the operator's tools, a model.

**How it showed.** A witness kept its name but got a new key, and `witness run` restarted with that policy. `evidence receipt --cosigned` returned a receipt that the policy rejects.

**Cause.** The cluster dropped its cosigned checkpoint only if the witnesses' names changed.

**Fix.** Each report has a digest of the policy's keys and thresholds, and a different digest drops the checkpoint too. A gateway of an earlier release refuses the field, so the report is repeated without it.

**Tests.** `TestCheckpointOfAFormerPolicyWithTheSameNamesIsNotServed`, `TestPolicyDigestDependsOnlyOnKeysAndThresholds`.

**Cost.** After `witness run` is upgraded, cosigned calls wait for its first quorum.

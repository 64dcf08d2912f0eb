# Six nodes in uneven racks silently had three voters

**Found by** the independent test of the manual, a model.

**Symptom.** With racks of three, two and one node, two dead nodes stopped the transfers. The README promised six replicas from six nodes on, and `status` had no notice.

**Cause.** Six voters need at most two per rack, or a quorum would have only one voter outside a rack. Only the page on placement said so.

**Fix.** `status` has the notice `uneven_racks`, and the README states the condition.

**Test.** `TestDiagnosisOfEachFailure`, case "uneven racks".

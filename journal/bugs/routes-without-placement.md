# Orphan locks stayed for seconds while placement was down

**Found by** the independent scale test, a model.

**Symptom.** On 120 nodes without placement, the locks of a dead gateway kept accounts unreadable for 5 to 14 s.

**Cause.** To find the range of a primary, a node waited 1 s for the directory, and then asked one node every 500 ms.

**Fix.** Once placement has not answered for 100 ms, a lookup also asks each of its replicas, which answer from their own copy of the directory.
A route is only a hint, so that needs no quorum. A wider search was rejected: every node would connect to every other.

**Test.** `TestNodeFindsRoutesAtOnceThroughAMinorityOfPlacement`.

**Cost.** Up to five more small requests per lookup while placement does not answer.

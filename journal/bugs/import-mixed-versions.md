# Overlapping runs mixed two versions of a file

**Found by** the independent connector test, a model.

**Symptom.** The ledger had 49,152 rows of the original and then 4,096 of the corrected file, one of them twice.

**Cause.** The command had six calls in flight, and a call follows any committed transfer at the previous position.

**Fix.** The command sends a call only after the previous one has succeeded. Sending the preceding transfer for comparison was rejected: two versions can agree in that row and differ on both sides of it.

The same mistake was possible within a call: if the resolver had rolled back a waiting attempt, its successor followed whatever had committed in that position.
From cluster version 4, a chained commit also names the fingerprint of its predecessor.

**Test.** `TestNoRowFollowsThoseOfAnotherVersion`, `TestChainDoesNotFollowAnotherBody`.

**Cost.** An import takes [twice as long](../measurements/cost-of-fixes.md).

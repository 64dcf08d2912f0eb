# The fault test kept a removed replica

- **Found by:** seed 19 of `TestRandomFaults`, once.
- **How it showed:** ten seconds after the last fault, a store still held a removed replica.
- **Cause:** the test, not the product. The one notice of the removal was lost, and the replica still knew an idle leader on a live store, so it never asked. Placement checks eight replicas of each node every five seconds, with or without a leader.
  The test's stand-in for placement looked only at those without one. Until that check, the replica costs only its space: it is no member, and a snapshot that overlaps it makes it ask at once.
- **Fix:** the stand-in checks every replica.
- **Test:** `TestRemovedReplicaIsDeletedByItsNoticeOrByPlacement` loses the notice on purpose, and also requires that a delivered notice suffices. `TestRoutineCheckReportsReplicasThatKnowALeader` covers placement's part.

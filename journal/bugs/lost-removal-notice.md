# A removed replica stayed if its notice was lost

- **Found by:** seed 19 of `TestRandomFaults`, once.
- **How it showed:** ten seconds after the last fault, a store still held a removed replica.
- **Cause:** the one notice of the removal was lost, and the replica still knew an idle leader on a live store, so it never asked. Placement checks only eight replicas of each node every five seconds.
  Until that check, the replica cost its space.
- **First fix, undone:** the test's stand-in for placement checked every replica, and so hid every lost notice.
- **Fix:** each member repeats the notice after 0.5, 1.5 and 3.5 s. The stand-in again checks only replicas without a leader.
- **Test:** `TestRemovedReplicaIsDeletedAlthoughItsNoticeIsLost`. Seeds 0 to 299 of the strict `TestRandomFaults` pass, but since other changes also without the fix. `TestRoutineCheckReportsReplicasThatKnowALeader` covers placement's part.
- **Cost:** nine more small messages per move.

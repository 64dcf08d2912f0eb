# A snapshot waited for the scan of an audit

- **Found by:** reading the [fix that verifies snapshots](lost-rows-spread-through-snapshots.md), as an unproven lead.
- **How it showed:** beside an audit and without budget for background work, a follower that was 8 MiB behind caught up after 7.2 s. The delay grows with the range.
- **Cause:** a range has one checksum round at a time. The snapshot joined the audit's, whose scans have the lowest priority and never become urgent.
- **Fix:** the snapshot starts a new round, which also answers the audit. A replica abandons a scan when it applies a later checksum entry.
- **Test:** `TestSnapshotDoesNotWaitForTheScanOfAnAudit`.
- **Cost:** the audit's scan of that range starts over, once.

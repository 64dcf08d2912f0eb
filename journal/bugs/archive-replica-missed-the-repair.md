# A replica that missed the archive repair made keys pay again

**Found by** the independent test of the repair's last fixes, a model.

**How it showed.** On a ledger that b2df62df had damaged, a node was paused during the repair and replaced. When it resumed, 33 to 293 of 660 retried keys committed again through a gateway with an old route.
When a range recovery took such a former member as its survivor, 780 and 970 of 1,200 outcomes changed, for good. Each control passed.

**Cause.** Restored rows raised no coverage, and a read of one replica needs neither a quorum nor membership. Once the repair was complete, a gateway took the first absent row as proof.

**Fix.** The repair stores a timestamp after its last row, `required_coverage`, and ends only when each request range has purged a later period. A cold replica has that period only if it has applied the restored rows.

| Reader | Why a replica that has missed the repair gives no absence |
|---|---|
| Lookups, cancellations, scans of audits and backups, resolvers, gateways of earlier releases | They name the purged ID, and the replica rejects the read. |
| The same after a request range has lost that period | The gateway names at least `required_coverage`. |
| The build of a key index | The node reads the head before each page, and names at least `required_coverage`. It formerly remembered a complete head that a recovery had set back. |
| A range recovery | A survivor below `required_coverage` has a gap from the first record on. Rows of storage format 1 come from the backup, or are reported as lost. |
| A snapshot | Its sender is a member, and `confirm_replicas` has compared all members. |
| A restore | It reads the log and the backup's own list of cancellations, which no backup begins during a repair. |
| Statements | No entry was lost. |
| `check_evidence` | It reads the leader, because a former member can have a row that the present ones lack. It waits for the purge of a period that was copied before the repair, whose hot rows hid the loss of their copies. |

A resolver [still trusted the archive](resolver-rolled-back-lost-commit.md) during the repair.

| Rejected | Why |
|---|---|
| A marker row in each cold range | A split leaves it on one side, and each kind of read would need its own test of it. |
| Raising the coverage directly | A delayed freeze can have a lower ID, and a lagging replica would then claim that period. |
| Asking only the leader | It would cost every repaired ledger its reads without a majority, and would not help a recovery. |

**Cost.** One small period per request range, and `purge_delay` more until the repair is complete. A stalled purge now holds the repair back. A recovery from such a survivor reads the whole log.

**Test.** `TestColdReplicaThatHasMissedTheRepairHidesNoRow`, `TestRecoveryFromASurvivorThatHasMissedTheRepairRestoresItsRows`, `TestRowThatAwaitsItsPurgeDoesNotHideTheLossOfItsCopy`,
`TestColdReplicaBelowTheRequiredCoverageServesNoLookupAndNoIndex`, `TestNodeBuildsNoIndexOnceACompleteRepairIsSetBack`.

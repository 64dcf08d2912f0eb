# A restore forgot the cancellations of the archive repair

**Found by** the independent test of the archive repair as a lead, and shown by the developer of its fixes. Both are models.

**How it showed.** A backup had three [substitute rows](lost-cancellation-of-first-release.md). After a restore on one machine, their keys paid. After a parallel restore, the audit failed for two of them.

**Cause.** Only a cold range applies a substitute to its prefix, and a restore left a small request table hot. All substitutes had the timestamp 1, so their copies in the restored evidence table replaced each other, and the next backup would have had one.

**Fix.** A restore archives its tables if the backup has a substitute. The timestamp of a substitute is its prefix plus one.

**Cost.** None. No release has written the former rows.

A [range recovery](empty-request-range-ignored-substitutes.md) had the same bug.

**Test.** `TestKeysThatTheArchiveRepairHasCancelledStayCancelledAfterARestore`, with the tag `cluster`.

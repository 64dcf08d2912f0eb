# A restore forgot the cancellations of the archive repair

**Found by** the independent test of the archive repair as a lead, and shown by the developer of its fixes. Both are models.

**How it showed.** A backup had three [substitute rows](lost-cancellation-of-first-release.md). After a restore on one machine, their keys paid. After a parallel restore, the audit failed for two of them.

**Cause.** Only a cold range applies a substitute to its prefix, and a restore left a small request table hot. All substitutes had the timestamp 1, so their copies in the restored evidence table replaced each other, and the next backup would have had one.

**Fix.** A restore archives its tables if the backup has a substitute. The timestamp of a substitute is its prefix plus one.

**Cost.** None. No release has written the former rows.

**Not covered.** A request range that a recovery starts empty keeps the backup's substitutes hot until its first pass. Applying them in a hot range would add a read to every prewrite.
In a simulation such a key paid after a recovery without an error (`TestKnownBugEmptyRequestRangeIgnoresCancelledLostKeys`).

**Test.** `TestKeysThatTheArchiveRepairHasCancelledStayCancelledAfterARestore`, with the tag `cluster`.

# A request range that started empty lacked the substitutes that its backup preceded

**Found by** the independent test of the archive repair, a model.

**How it showed.** A backup began under b2df62df. The archive repair then cancelled a lost key of the first release, and its request range lost all replicas. After a recovery without a `loss_id`, that key paid.

**Cause.** The empty range got the [substitute rows](empty-request-range-ignored-substitutes.md) only from the backup. A running backup never stores one, because its timestamp is in 1970.

**Fix.** The replay copies them from the archive to each request range that has no watermark.

**Cost.** On a ledger of the first release, or if no head tells its release, each replay scans the archived rows of such a range once.

**Not covered.** If the cold range has lost the row too, only a later backup has it.

**Test.** `TestEmptyRequestRangeKeepsCancelledLostKeysThatTheBackupLacks`.

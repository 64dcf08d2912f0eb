# A request range that started empty lacked the repaired rows that its backup had missed

**Found by** the independent test of holds and recoveries, a model.

**How it showed.** b2df62df deleted cancellations of the first release from one cold replica, and a backup began from that replica. The archive repair restored the rows from another one. Their request range then lost all replicas. After a recovery without a `loss_id`, all 60 keys paid.

**Cause.** The replay copied [only the substitutes](empty-request-range-lacked-later-substitutes.md) from the archive. The other rows of storage format 1 came only from the backup, which reads them once.

**Fix.** The replay copies every archived refusal and cancellation of storage format 1 to each request range that has no watermark. As with those of the backup, the read-back does not compare them, and an outcome of the same key in the evidence table replaces them.

**Cost.** Two reads per such row, 32 at a time. The gateway holds 256 rows at once. If no head tells the ledger's release, that covers every archived refusal and cancellation of the range.

**Not covered.** That backup still lacks the rows. They are lost in its restore, or if the cold range loses them too, so a new backup must begin after the repair.

**Test.** `TestEmptyRequestRangeKeepsRepairedOutcomesThatTheBackupLacks`.

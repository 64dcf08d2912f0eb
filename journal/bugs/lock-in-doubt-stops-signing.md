# One lock in doubt stopped a gateway's signing after an hour

**Found by.** The review of the documents' promises, a model.

**How it showed.** A request range was down. It had the primary of a lock in the evidence tail, which stopped sealing, and the row of a gateway's
revocation. After an hour that gateway refused all transfers, also those of other ranges.

**Cause.** The permission to sign was a lease of an hour, which only that row or a newer head of the log renewed.

**Fix.** [Revocations now arrive with timestamps](revoked-key-signs-valid-records.md), so one check suffices if no earlier release can commit a revocation after it.
The head records a timestamp from which that holds, `announced_from`. Keeping it in the gateway's memory would not help one that restarts during the outage.

**Test.** `TestLockInDoubtForHoursStopsNoSigning`.

**Cost.** None. The lease remains below cluster version 4. If the oracle is recovered during such an outage, the gateway waits for its row or for sealing.

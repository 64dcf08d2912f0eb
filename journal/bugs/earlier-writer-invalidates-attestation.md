# A writer of an earlier release made an honest backup look edited

**Found by.** The independent test of the fixes of backups, a model.

**How it showed.** It replaced an upgraded writer and stored the same checkpoint again. The restore was refused until the next round.

**Cause.** It kept the attestation, but replaced the clock sample that the new digest covered.

**Fix.** The sample has its own digest. A mismatch leaves the rest of the manifest attested.

**Cost.** Such a backup [needs `--start-time`](edited-clock-sample.md).

**Test.** `TestEditedClockSampleConfirmsNoLead`.

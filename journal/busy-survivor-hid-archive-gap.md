# A busy survivor hid a gap of the archive from the plan

**Found by** `TestGapInArchiveWithoutHistoryIsRefusedBeforeAnyExclusion`, which failed in 27 of 75 runs.

**How it showed.** `range recover --dry-run` passed although the archive's survivor had a gap that only the unattached history could fill.

**Cause.** A replica omits its state from a survey while it runs a job, and the plan took the absent state for one without a gap.

**Fix.** The plan surveys such a survivor again, up to ten times. It then continues, because an earlier release never sends the state, so the refusal can still [follow the exclusion](../docs/operations/range-recovery.md#refusals-and-limits).

**Cost.** A plan takes about 200 ms longer if a cold survivor runs an earlier release.

**Test.** The same test. It passed 24 of 24 runs, although 8 of their surveys found the survivor busy.

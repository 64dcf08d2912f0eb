# A cold range of request rows needed the history for its recovery

**Found by** CI, in `TestRecoveryFromSurvivorWithoutHistory`, after other changes had changed its seed's timing.

**How it showed.** In a cluster that was restored from a snapshot, the recovery was refused after its exclusion, because it needed the history.

**Cause.** The survivor of a request range had an uncommitted entry that advanced the cursor of an archive pass. The plan sees only applied state, and found no gap.
The force keeps such entries, so the replay found one. It then required the history, as for every cold range with a gap, although this one had only request rows.
Only an account's entries continue earlier rows.

**Fix.** The plan and the replay require the history only for a cold range that can have entries.

**Remains.** A cold range with both entries and request rows can still be refused after the exclusion in this way, as the known issue `FailedCheckShowsOnlyAfterTheExclusion` says.

**Cost.** None.

**Test.** `TestColdRangeOfRequestsRegainsPeriodsWithoutHistory`. The seed that had failed also passed with the fix, at its commit.

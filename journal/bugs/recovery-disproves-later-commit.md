# A range recovery rolled back transfers that span the last checkpoint

**Found by.** The model that reviewed the fixes of the backup.

**How it showed.** Five acknowledged transfers started before the backup's checkpoint and committed after it. They were rolled back, and not listed.

**Cause.** The recovery point bounds commit timestamps, but was compared with start timestamps.

**Fix.** The manifest stores the lowest start timestamp of an unsealed record. Only an earlier attempt is disproved by its absence.

**Test.** `TestBackupDoesNotCoverAnAttemptThatSpansItsCheckpoint`, `TestSupplyHasItsStartBoundAndIsRefusedAfterARestore`.

**Cost.** With the manifest of an earlier writer, more attempts are listed as undecided.

# A new backup was reported 49 days behind

**Found by** the script `backup-falls-behind-sustained-load` of the independent overload test, a model, which failed once with `backup_lag_ms=4294967295`.

**How it showed.** A backup was attached within the first second of a cluster. Until its first confirmation, `status` and its metric reported the field's maximum.

**Cause.** The first release of an attachment is the current head, and the first head of a log has the timestamp 0. The status took its age.

**Fix.** The attachment stores when it began, as the witnesses' state does, and the lag of that checkpoint counts from then. A lag of zero was rejected, because a writer that
stops before its first confirmation must still raise the alert. The sealing lag and the index's lag already skip the timestamp 0.

**Test.** `TestBackupLagOfTheEmptyCheckpointCountsFromTheAttachment`.

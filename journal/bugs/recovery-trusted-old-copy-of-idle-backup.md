# A range recovery trusted an old copy of an idle backup

**Found by** the model that worked on range recovery, in a simulation.

**How it showed.** A client cancelled a request 3 s after the backup of an idle ledger was copied. Its gateway restarted, and two disks were lost.
With the copy as `--backup`, the recovery lost the cancellation and asked for no acceptance.

**Cause.** A cancellation adds no record. The checkpoints that the original confirmed afterwards thus had the copy's tree and were under its `release_limit`, which counted as coverage.

**Fix.** That of [the unattested limit](unattested-release-limit.md): each confirmation names the last round that added an outcome, and the backup must reach that round.
A writer or gateway of an earlier release stores no such round, and the backup then covers only its own recovery point.

**Test.** `TestOldCopyOfIdleBackupCoversNoLaterCancellation`. It also gives two half-updated mirrors: that with the old manifest needs an acceptance, and that with only the new manifest fails.

**Cost.** None beyond that fix.

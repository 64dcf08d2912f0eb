# A forged base of a partial backup let a cancelled key pay

**Found by.** The independent test of the fixes of backups, a model.

**How it showed.** The role `backup` removed a cancellation from the base and from its snapshot. The verification and the restore accepted both.

**Cause.** If the base's snapshots were not the attested ones, the first fix computed them again, from refusals that nothing tied to the partial backup.

**Fix.** Such a base is refused. Requiring its attestation was rejected, because that of a fork would pass too.

**Cost.** The partial backup of a rehearsal needs `--allow-unattested` once the running base has dropped one of those snapshots.

**Test.** `TestRestoreFromASnapshotSurvivesAKillOfAllProcessesAtEachStep`.

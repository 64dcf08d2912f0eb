# An edited clock sample made a restore reuse timestamps

**Found by.** The second independent test of the fixes of backups, a model.

**How it showed.** A ledger led by 25 s and posted after its writer had stopped. With `clock.wall_time` edited to hide the lead, the restore needed no flag, and committed 23 s below the old cluster's last timestamp.

**Cause.** Since the sample [has its own digest](earlier-writer-invalidates-attestation.md), a mismatch mattered only while the attestation was over 5 s ahead of the clock. That lead falls with the backup's age.

**Fix.** A sample that differs from the attested one always needs `--start-time`.

**Cost.** An honest backup needs that flag too if a process of an earlier release stored the last attested checkpoint again. Attesting the lead itself would avoid that, but changes the protocol. `backup verify` still accepts either backup.

**Test.** `TestEditedClockSampleNeedsAStartTimeAfterTheSignedLeadHasElapsed`.

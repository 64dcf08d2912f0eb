# A changed manifest started a restored ledger three years ahead

**Found by** a model, as an unproven lead.

**How it showed.** With a raised `release_limit` or `clock.timestamp` and a new hash, a restore succeeded with a start three years in the future.

By reading: a range recovery took a backup to cover every released checkpoint of the same tree under its `release_limit`. An earlier state of the backup thus passed for one
that has a later refusal or cancellation: within a minute without any forgery, and at any age with a raised limit.

**Cause.** The writer chooses both fields, so the gateway's attestation covers neither.

**Fix.** A manifest whose limit is over a minute after its checkpoint is damaged, because no writer sets such a limit. A restore of an attested backup refuses a sample that is over a minute
after both the attestation and its own clock. A recovery no longer reads the limit: each confirmation names the last round that added an outcome, the attachment keeps that, and the backup must reach it.

**Test.** `TestForgedManifestCannotStartARestoreInTheFuture`, `TestConfirmationNamesTheLastRoundThatAddedAnOutcome`, `TestAttachmentKeepsTheChangeTimestampOfItsRelease`,
`TestEarlierStateOfABackupDoesNotCoverALaterCancellation`.

**Cost.** One optional field in `ConfirmBackup` and the attachment. With a writer of an earlier release, or through a gateway that signs no attestations, an idle backup covers a recovery only up to its stored checkpoint.

**Wrong guesses.** The first version always sent the field. A gateway of `0ed8e51` rejects unknown fields, so a new writer released nothing through it. A model found that with real
processes of both releases. The field now waits for `can_attest` (`TestConfirmationForAnEarlierReleaseHasNoChangeTimestamp`).

It also bounded only the sampled timestamp, which could then confirm its own lead: with that 55 s ahead and `clock.wall_time` three years back, the model that reviewed the fix started a ledger
1,095 days ahead. A lead of over a minute now needs `--start-time`, unless the attested timestamp is ahead too and the sample is under a day old (`TestForgedWallTimeCannotStartARestoreInTheFuture`).

**What remains.** A forger can still move the printed start by up to a minute, or a day through `clock.wall_time` if the attested timestamp is ahead of the restoring machine.
A lowered limit has the effect of an earlier state of the backup (`TestKnownBugOldSnapshotIsRestored`).

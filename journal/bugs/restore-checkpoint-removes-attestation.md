# A rehearsal's checkpoint let a backup do without its attestation

**Found by.** The independent test of the fixes of backups, a model.

**How it showed.** With that checkpoint in the backup, and no key, the attestation and a cancellation were removed. The cancelled key paid after the restore.

**Cause.** A checkpoint whose key lacks the name of an attesting one marks a backup that predates attestations. The key of a restore lacks it too.

**Fix.** That key now requires an attestation as well.

**Cost.** A backup of a cluster of wire version 3 that ends at its restore's own checkpoint needs `--allow-unattested`.

**Test.** `TestCheckpointOfARestoreDoesNotReplaceAnAttestation`.

# Removed identities still brought a revoked `admin` back

**Found by.** The second independent test of the fixes of backups, a model.

**How it showed.** The cluster's checkpoint key predated attestations. Without `identities`, a restore issued the revoked `admin` if it had only a copy of the root key, or if `format` was edited to 1.

**Cause.** `checkIdentities` took an absent directory, or the unsigned format, as proof that the backup never had identities.

**Fix.** Such a backup needs `--accept-identities`, unless it has format 1 and the old directory has `admin` and no retired identity.

**Cost.** An honest backup of format 1 needs that flag if the old directory is lost or has retired an identity.

**Test.** `TestBackupWithoutIdentitiesIssuesNoRevokedAdmin`.

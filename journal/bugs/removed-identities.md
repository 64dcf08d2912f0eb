# Removed identities brought a revoked `admin` back

**Found by.** The independent test of the fixes of backups, a model.

**How it showed.** Without `identities` in the manifest of an earlier release, the restore issued only `admin`, with every role, and needed no flag.

**Cause.** The first fix compared only the grants that were present.

**Fix.** The grants and the retired identities must equal those of the old directory, or be accepted. A backup without any had [a further gap](removed-identities-without-old-directory.md).

**Cost.** A change of credentials after the last round of such a backup needs `--accept-identities`.

**Test.** `TestDirectoryOfTheOldClusterConfirmsIdentitiesAndGateways`.

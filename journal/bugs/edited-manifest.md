# An edited manifest took over the restored cluster

**Found by.** The independent tests of access control and of the listed bugs, both models.

**How it showed.** With write access to the backup and no key, an edit of `identities` gave a limited service `force` on every account, or let a key pay twice. Without `gateway_urls` a restore ran beside the old cluster,
and without `is_fork` a rehearsal offered its checkpoints to the witnesses.

**Cause.** The attestation listed what it covers, so each later field of the manifest began unprotected.

**Fix.** Before each write of the manifest, `AttestManifest` adds a digest of all fields but a list of exemptions to the attestation. The gateway adds its own identities and its view of the attachment, so the role `backup`
cannot choose those. Every attestation of an upgraded gateway says whether the log is a fork.

An attestation of the earlier form cannot be told from a genuine earlier backup, so it must gain nothing. The restore then takes identities and gateways only if the old cluster's directory, or the operator, confirms them.

**Rejected.** A second signature beside the attestation could be removed by itself. Identities inside the attestation would travel with every page of every scan. A mark that makes every attestation of a new gateway
require the digest would refuse the backups of a writer that is not yet upgraded.

**What remains.** Nothing signed shows that a rehearsal of an earlier release is a fork: `TestKnownBugForkOfAnEarlierReleaseCanBeHidden`.

**Cost.** One call, one signature and one read of the attachment per stored round. No new format or cluster version.

**Test.** `TestEveryManifestFieldIsAttestedOrExempt`, `TestEditedIdentitiesIssueNoCredential`, `TestEditedManifestDoesNotHideAFork`, `TestDirectoryOfTheOldClusterConfirmsIdentitiesAndGateways`.

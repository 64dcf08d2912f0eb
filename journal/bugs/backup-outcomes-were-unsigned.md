# A cancellation could be removed from a backup

**Found by.** A model that listed the limits which the documents stated.

**How it showed.** A manifest without its segments, and with a new hash, verified and was restored. A cancelled key could then pay. Unsealed records could be removed, or
exchange their commit timestamps.

**Cause.** Only the log was signed. The manifest's hashes detect damage, but anyone can compute them.

**Fix.** With each page of a scan, the gateway signs a hash chain of the segments that the writer must store, and the position of the scan. The writer passes that attestation to
the next page, and the gateway extends it only by the page that follows it, from timestamp 1 on. The gateway keeps no state, and the manifest only the last attestation. It names the
root hash of its checkpoint, so that of a fork does not fit, and its cluster, so no other extends it. Each list has the chain's value at its start, so the check reads no segment, and a range
recovery only the recent lists.

A removed attestation must not pass for a backup of an earlier release. New checkpoint keys therefore have a name that says that backups are attested. The root key signs it, and
it is in every checkpoint.

**Test.** `TestRemovedCancellationIsNoticed`, `TestChangedUnsealedOutcomesAreNoticed`, `TestAttestationOfAForkOrOfARevokedKeyIsRefused`,
`TestWriterAttestsTheBackupOfAnEarlierOneWithoutDelayingReleases`, the tests of package `attestation`, and every restore in the simulation.

**Cost.** Per page, a gateway checks four signatures and makes one; the last page of a round also checks its checkpoint against the log. The manifest grows by about 700 bytes, and a restore
reads the lists once more. A backup of an earlier writer needs one scan of the whole evidence table. A writer of an earlier release beside new checkpoint keys makes a restore need
`--allow-unattested`.

**Rejected.**

| Option | Why not |
|---|---|
| Sign a hash that the writer supplies | The role `backup` could have anything signed. |
| Store a signature for each interval | Two objects a second, also for empty intervals. |
| A digest of the refusals in each checkpoint | It needs a second scan in the sealer, and after an accepted loss no new backup would match it. |
| A new line in the checkpoint, or a new record, to require attestations | Independent verifiers that follow the documented format could reject it. |
| Copy the old outcomes again within a round | Receipts would wait for a scan of the whole ledger. |

**What remains.** An upgraded ledger accepts a backup without an attestation, with a notice, until its checkpoint keys are replaced. A backup can still be returned to an earlier state as a whole
(`TestKnownBugOldSnapshotIsRestored`).

**Wrong guess.** `init add` first always gave the new name, so in a half-upgraded cluster an intact backup was refused. The model that reviewed the fix found that. It now keeps the
old name while the cluster lists a process of an earlier release (`TestCheckpointKeyRequiresAttestationsOnlyAfterTheUpgrade`).

**The tests without the fix.** Of 36 mutations that each remove one check, the tests first noticed 19, including the removal of the whole check. They missed, for example, an
earlier attestation under a later timestamp, a key that the root key has not certified, and every check of the gateway's own. All 36 now fail a test.

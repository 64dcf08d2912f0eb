# A range recovery trusted a revoked key and an unattested field of a backup

**Found by** a review, a model, as a suspicion. Tests then showed both.

**How it showed.** `range recover --backup` accepted a checkpoint or an attestation by a revoked key, which `restore` refuses. Whoever could write the manifest could also raise `min_unsealed`.
The recovery then took the backup to cover attempts that commit after its checkpoint, rolled them back, and left them out of the reported loss.

**Cause.** A recovery does not read the backup's whole log, which has the revocations. The attestation lacked that bound.

**Fix.** Each step compares both keys with the revoked ones of every known head. It refuses also a genuine backup from before the revocation: the heads do not date that, and a forger chooses the timestamp.

The attestation now has the bound of a head that is no newer than its checkpoint. That is valid for the checkpoint, because a later tree lacks fewer records. The signer's head is usually ahead, so the attestation carries it to the next round.
The manifest's field counts only for a backup without an attestation.

**Test.** `TestRecoveryRefusesBackupOfRevokedKey`, `TestSupplyNamesItsSignersUnlessUnattestedIsAllowed`, `TestSupplyTakesItsStartBoundFromTheAttestation`, `TestStateHasNewestHeadUpToItsTimestamp`.

**Cost.** `unverified_timestamp` can be one round of the backup earlier. After a backup's only round it can be the survivor's watermark.

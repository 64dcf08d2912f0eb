# Commands were denied to their documented roles

**Found by** the independent outage test, a model.

**Symptom.** `audit`, `evidence export` and `feed` failed with the role `audit`, and `evidence revoke-key` with `admin`.

**Cause.** They first read a checkpoint or a signing key, which needed `read`.

**Fix.** `audit` may read checkpoints, consistency proofs and signing keys, and `admin` signing keys.

**Test.** `TestAuditAndAdminReadWhatTheirCommandsVerify`.

**Cost.** None.

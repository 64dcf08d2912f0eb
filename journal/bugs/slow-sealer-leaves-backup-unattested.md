# With a large `timeout_scale`, a backup never got its attestation

**Found by** the independent test of the operator's tools, a model.

**How it showed.** At `timeout_scale` 5, the attached backup of a quiet, healthy cluster had no attestation in 50 s, so `backup verify` and `restore` needed `--allow-unattested`.

**Cause.** Checkpoints then come over 3 s apart, so the manifest nearly always has unsealed outcomes. A new attestation lacked those: the writer did not begin one, or dropped it.

**Fix.** A round with a new attestation copies the unsealed outcomes again, up to the same timestamp. If that fails or leaves an attempt undecided, it keeps the stored ones, unattested.
Scaling the 3 s was rejected: it would delay the recovery point, and needs a new field.

**Test.** `TestBackupWithUnsealedOutcomesIsAttestedUnlessThatLosesOne`.

**Cost.** One round reads up to 5 minutes of outcomes again. A cluster that has not yet signed its first checkpoint still gives no attestation.

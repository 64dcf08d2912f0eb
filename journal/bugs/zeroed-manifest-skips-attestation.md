# A manifest with the timestamp 0 needed no attestation

**Found by** the independent backup test, a model.

**How it showed.** After an edit that zeroed the manifest's timestamp and removed its attestation, `backup verify` exited 0, and a restore gave an empty ledger that started three years ahead.

**Cause.** A backup from before the first seal has nothing to attest. The check took the manifest's word for that.

**Fix.** A signed checkpoint must have the timestamp 0 too.

**Test.** `TestZeroedTimestampDoesNotReplaceAnAttestation`.

**Limit.** Whoever has kept such a checkpoint can still roll the backup back to it, with any clock sample. `--checkpoint` detects a rollback.

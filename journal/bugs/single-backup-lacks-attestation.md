# `backup run --once` succeeded with a backup that a restore refused

**Found by.** The independent test of the operator's tools, a model.

**How it showed.** The writer reached only a gateway whose checkpoint key was revoked. `--once` removed the attestation and exited with 0, and a continuous writer logged nothing.
`backup verify` and `restore` then needed `--allow-unattested`.

**Cause.** A round without an attestation counted as a success, also if the checkpoint's key requires one.

**Fix.** `--once` then exits with 1, and a continuous writer logs an error. Both still store the round: an unattested backup loses less than an old one.

**Test.** `TestWriterReportsAMissingAttestation`.

**Cost.** None.

**A key that is replaced during an upgrade** has the same effect while the writer or its gateway is of `0ed8e51`. With real processes, a new `--once` never exited with 0 for a backup that failed verification,
`--allow-unattested` accepted every state, and the first run through a new gateway attested it again. The refusal stays, because such a backup equals one whose attestation was removed.

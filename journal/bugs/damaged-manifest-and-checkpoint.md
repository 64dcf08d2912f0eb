# A damaged manifest and checkpoint were never repaired together

**Found by** a model that reviewed the repair of hung files.

**How it showed.** With both damaged beside a running writer, every round failed with "invalid checkpoint", and nothing was released.

**Cause.** The checkpoint was repaired only from the stored manifest.

**Fix.** The writer then takes it from the manifest of its last round. If the file is absent, it still exports everything again.

**Test.** `TestRoundRepairsADamagedManifestAndCheckpointTogether`.

**Cost.** None.

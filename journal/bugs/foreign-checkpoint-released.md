# The roles `backup` and `witness` could release a fork's checkpoint

**Found by.** The independent outage test, a model.

**How it showed.** The cluster served the checkpoint of a rehearsal. Its size went from 10 to 8, and a new receipt did not verify.

**Cause.** Only the signature, the size and the timestamp were checked, and a fork has the same root key.

**Fix.** The root hash must be that of this log, and the next record must have committed after the checkpoint's timestamp.

**Test.** `TestCheckpointOfAForkIsNeitherConfirmedNorCosigned`.

**Cost.** A confirmation under load reads up to 256 records and a few items of the journal.

**Rejected, and what remains.** The root hash alone is not enough: a restore signs an old tree with a later timestamp.

# A repair could overwrite a good bundle

**Found by.** The independent test of suspected bugs, a model. It was a lead, which a unit test confirmed.

**How it showed.** After the loss of a hash tile, the scan replaced the intact bundle with the cluster's records, of which one was wrong.

**Cause.** On a difference, the cluster decided.

**Fix.** A stored bundle that the checkpoint covers is kept. Records that contradict the checkpoint are not stored, and the file stays lost.

**Test.** `TestRepairStoresNoRecordThatContradictsTheCheckpoint`.

**Cost.** A few reads per repaired bundle.

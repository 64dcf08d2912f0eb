# A parallel restore kept the output of a damaged file

**Found by.** The independent backup test, a model.

**How it showed.** After one flipped bit in a key record was repaired, `restore-node` still failed.

**Cause.** The stage `keys` stored records that it had not verified, and other nodes' tasks used them.

**Fix.** The stages `keys` and `verify` check each bundle against the signed checkpoint, through the tiles above it.

**Test.** `TestParallelRestoreFinishesAfterTheRepairOfAKeyRecord`, `TestBundleCheckerVerifiesEveryLevel`.

**Cost.** The log is hashed twice.

**Rejected, and what remains.** Discarding the failing node's outputs would leave those that its peers had computed from the damaged keys.

# A distrusted key index of a new store proves keys new

**Found by** the independent test of the repair's last fixes, a model.

**How it showed.** A node with a new disk had copied a bad index, and was cut off from everything but one gateway during the repair. 105 to 130 of 160 retried keys committed again, in three runs.

**Cause.** `watchArchiveRepair` suspends an index without a current status only on a store that has run b2df62df. The check distrusts the silent node, which never learns of that, and `probeAnyIndex` accepts its verdict.

**Not fixed.** The finder proposes to suspend the index of every store until it has read a verified or complete status, or to let the gateway ignore distrusted stores.

**Test.** The expected failure `TestKnownBugDistrustedNewStoreProvesAKeyNew`.

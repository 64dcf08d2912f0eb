# A block-level clone confirmed for the attached backup

**Found by.** A model that listed the limits which the documents stated.

**How it showed.** A clone has the original's location ID. Writers on both confirmed in turn, so each said that it was attached, and either could lack
a receipt.

**Cause.** A writer never compared its manifest with what the cluster had released.

**Fix.** The cluster reports the last confirmed checkpoint. A writer whose manifest does not cover it marks its backup as not attached and exits. That
also recognizes an old snapshot.

**Test.** `TestOnlyOneOfTwoClonesConfirmsAndIsRestored`.

**Cost.** A backup whose disk was returned to an old snapshot needs `detach --lost`.

**Rejected, and what remains.** No fix exists if the original's writer stays stopped and one starts on a current clone. The cluster and that writer
see exactly what they see when the disk is moved to another host, and the original's bytes equal those of a backup whose cluster released nothing
more. Only `--checkpoint` tells: `TestKnownBugOriginalIsRestoredAfterItsCloneHasConfirmed`.

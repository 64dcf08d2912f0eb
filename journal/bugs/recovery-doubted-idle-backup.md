# A range recovery asked to accept a loss that an idle backup ruled out

**Found by** the script `repeated-recovery-erases-committed-requests` of an independent test, a model. It gave no verdict in 7 of 11 runs.

**How it showed.** A former tail and a request range were lost, and the gateway had restarted. The backup had every record, but its last stored round preceded the end of that tail by under a second.

**Cause.** An idle backup covers later attempts only through a head with its own tree size. The journal had its majority, and had sealed further records since the loss, so no such head was left.

**Fix.** Each confirmation stores the tree size and the rescan timestamp of the head in the attachment.

**Test.** `TestIdleBackupCoversItsLastConfirmationAfterTheLogHasGrown`.

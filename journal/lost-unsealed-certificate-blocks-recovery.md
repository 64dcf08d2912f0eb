# Transfers under a lost unsealed certificate block a range recovery

**Found by** the independent test of the certificate fixes, a model.

**How it showed.** A ledger with two tails lost the tail and the request range of an unsealed certificate. Its gateway acknowledged transfers on the other tail, and was then killed.
`range recover` excluded the disks, and was refused with no `loss_id`, also with `--backup`. That happened in 4 of 11 trials, and in 4 of 9 before those fixes. Five trials without the restart passed.

**Cause.** A gateway signs before its certificate is sealed, and no source of a recovery has that certificate's record after the restart.

**Fix.** None has been tried. The derived row or the gateway's disk could keep the whole record and its commit timestamp as a source.

**Test.** `TestKnownBugSignedTransfersBlockRecoveryOfALostCertificate`.

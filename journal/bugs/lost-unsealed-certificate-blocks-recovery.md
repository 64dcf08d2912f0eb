# Transfers under a lost unsealed certificate block a range recovery

**Found by** the independent test of the certificate fixes, a model.

**How it showed.** A ledger with two tails lost the tail and the request range of an unsealed certificate. Its gateway acknowledged transfers on the other tail, and was then killed.
`range recover` excluded the disks, and was refused with no `loss_id`, also with `--backup`. That happened in 4 of 11 trials, and in 4 of 9 before those fixes. Five trials without the restart passed.

**Cause.** A gateway signs before its certificate is sealed, and no source of a recovery has that certificate's record after the restart.

**Fix.** Before it signs, the gateway stores the whole record and its commit timestamp in a derived row. The replay reads that copy for each key that a gateway or a surviving record uses, and that no head or recent record has, and for [each unsealed commit without a record](recovery-ignored-certificate-copy.md).
It supplies the copy to the tail's survivor and collects its facts again, so all checks of the log apply. It ignores a copy that a head has passed, or that a later outcome or a complete request range contradicts: an earlier recovery may have given that up.
The preview no longer counts a certificate as a missing record if it can read the copy.

**Still open.** The copy is lost too if the journal table loses its majority and its survivor lags, or if the gateway could not write it, which it logs. The recovery is then refused as before.
A file on the gateway would cover that, but would outlast a restore.

**Cost.** A row of a few hundred bytes for each key, which stays. A replay that uses a copy reads the evidence table once more.

**Tests.** `TestRecoveryRestoresTheCertificateOfSignedTransfers`, `TestCopyOfACertificateIsSuppliedOnlyIfNothingContradictsIt`. `TestKnownBugLostCopyOfACertificateBlocksRecovery` is an expected failure.

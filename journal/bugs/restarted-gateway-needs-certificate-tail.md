# A restarted gateway needs the tail of its unsealed certificate

**Found by** the independent test of the certificate fixes, a model.

**How it showed.** In a ledger with two tails, a gateway with a new key crashed together with two nodes of the tail that had its unsealed certificate. No disk was lost, but it stayed unready until that tail returned.

**Cause.** This is the cost of [an earlier fix](unsealed-certificate-blocks-restart.md): the gateway reads that record before it signs, because it cannot tell a tail that is down from a lost one.

**Fix.** If the tail or the request range does not answer, the gateway relies on the [copy of the record](lost-unsealed-certificate-blocks-recovery.md), which a range recovery now uses too.
The two earlier versions trusted a row that only named the record. No record can be sealed without its certificate, or before it:

1. The copy is written only after the committed record was read from its tail, and has the number of excluded stores from before that read.
2. The gateway accepts it only at that number, and only while no head has passed it. So no recovery has begun since, the certificate is committed, and each later timestamp follows its commit.
3. The next exclusion [suspends the gateway](lost-sealed-certificate.md), and invalidates the copy for it.
4. That recovery finds the record in the survivor, or supplies it with its original timestamps. If it has no source, the request row or the dependent records show that, and it releases nothing.

The restarted process is thus in the position of its predecessor, which could sign throughout the same outage.

**Cost.** Such a start takes up to two timeouts of 4 s for the certificates. More transfers can depend on a copy, whose loss blocks a recovery. A gateway of an earlier release does not use the copy in a replay.

**Tests.** `TestRestartedGatewayNeedsNoTailOfItsCertificate`, and `TestRecoveryKeepsTransfersThatRestOnTheCopyOfACertificate`, which loses that tail and verifies the log.

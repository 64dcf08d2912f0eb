# A restarted gateway needs the tail of its unsealed certificate

**Found by** the independent test of the certificate fixes, a model.

**How it showed.** In a ledger with two tails, a gateway with a new key crashed together with two nodes of the tail that had its unsealed certificate. No disk was lost, but it stayed unready until that tail returned.

**Cause.** This is the cost of [an earlier fix](unsealed-certificate-blocks-restart.md): the gateway reads that record before it signs, because it cannot tell a tail that is down from a lost one.

**Fix.** The bug is open. Without that read the gateway signs under a certificate that may be lost, which is worse: it [blocks a range recovery](lost-unsealed-certificate-blocks-recovery.md). A second copy of the record would end both bugs.

**Test.** `TestKnownBugRestartedGatewayNeedsTheTailOfItsCertificate`.

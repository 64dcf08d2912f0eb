# A returning gateway signs with a sealed certificate that a recovery has lost

**Found by** a second reader of the [fix for unsealed certificates](unsealed-certificate-blocks-restart.md), a model, on real processes in four of five runs.

**How it showed.** A gateway with a new key was cut off while a range recovery lost the journal, the tail and the request row of its certificate. The operator had skipped the step that stops silent gateways.
On its return it acknowledged over 100 transfers, and then reported its key as revoked. They had no receipt, and the export no longer verified.

**Cause.** The gateway trusts its copy of the head until its next poll, also after it has learned of an exclusion.

**Not fixed.** It should sign only once it has read, after the exclusion, a head with its key or the certificate itself. That suspends every gateway at every exclusion, and was not tried.

**Test.** `TestKnownBugReturningGatewaySignsWithALostSealedCertificate` is an expected failure. It shows the missing check, and loses no certificate.

# A returning gateway signs with a sealed certificate that a recovery has lost

**Found by** a second reader of the [fix for unsealed certificates](unsealed-certificate-blocks-restart.md), a model, on real processes in four of five runs.

**How it showed.** A gateway with a new key was cut off while a range recovery lost the journal, the tail and the request row of its certificate. The operator had skipped the step that stops silent gateways.
On its return it acknowledged over 100 transfers, and then reported its key as revoked. They had no receipt, and the export no longer verified.

**Cause.** The gateway trusts its copy of the head until its next poll, also after it has learned of an exclusion.

**Fix.** Whatever shows a certificate now holds only for the number of excluded stores at the start of that read. After a change, the gateway signs only once a stored head has its keys,
or it has read or committed both certificates again. It reads the head as soon as it learns of the exclusion. The head of the journal's survivor counts too, which the supply step reads: no recovery gives up a record under that head.
A key that leaves the head across an exclusion is no longer taken for revoked, so the gateway commits its certificate again and serves.

**The same mistake elsewhere.** The cache of certificates also outlasted a recovery, so `revoke-key` could have committed a revocation without its certificate. Its entries now end with an exclusion, except for receipts.

**Cost.** Each exclusion suspends every gateway for one read of the journal, and an attempt waits up to 500 ms for that. If the journal is lost, the suspension lasts about a second.
If the tail or the request range of a certificate is lost too, it lasts until the supply step, or [until the release](gateway-suspended-until-release.md) if the survivor's head lacks the key or the command does not reach the gateway.

**Tests.** The script `returning-gateway-signs-with-lost-certificate` had 20 transfers without a receipt and an invalid log before the fix. `TestExclusionSuspendsSigningUntilTheCertificatesAreReadAgain`,
`TestHeadOfASurvivorEndsTheSuspension` and `TestCachedCertificateIsReadAgainAfterAnExclusion`.

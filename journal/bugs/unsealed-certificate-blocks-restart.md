# A gateway with unsealed certificates stayed unready after a restart

**Found by** the test of readiness after a power loss, a model. That test then waited for a receipt, which hid the bug.

**How it showed.** A gateway had served with new keys, and restarted before their certificates were sealed. While the request range of one certificate was down, sealing stood still too, so the gateway stayed unready although most transfers needed no such range.

**Cause.** Only the sealed head and the certificate's request row showed that it had committed.

**Fix.** After the commit, and before it becomes ready, the gateway stores the commit timestamp in a derived row of the journal table. If the request row is unavailable, that row proves the certificate, and that the key was not revoked by then.
It counts only until the head passes its timestamp, so it says nothing about a revoked key.

The first version trusted the row for the life of the process. The independent test of the evidence, a model, lost the certificate in a range recovery, after which the gateway signed records that no verifier accepts.
A recovery first excludes stores, and the nodes tell each gateway of that. A gateway with an unsealed certificate now stops signing as soon as it learns of an exclusion, until it has read or committed the certificate again.
That also covers a gateway that had read the request row before the loss, and the certificate of the checkpoint key. It did not cover a [sealed one](lost-sealed-certificate.md).

A second reader, a model, then lost one of two tails. The gateway trusted the row, and signed on the other tail before any exclusion, so the recovery was refused for the missing certificate.
The next version read the record from its tail, and so [needed that tail](restarted-gateway-needs-certificate-tail.md). The row now holds a copy of the record.

A file on the gateway was rejected, because it would outlast a restore. A scan of the tails would wait for the locks of the unavailable range.

The extra lookup also shifted the phases of an idle gateway's polls, which then shared fewer heartbeats: `TestIdleGatewaysSendFewFramesWithoutTheIndexer` counted 108 frames a second instead of 94.
The sealer's three polls now start at the same multiples of their interval, which gives 68.

**Cost.** Two reads and one write for each new key, and a row that stays. In that outage the start takes three timeouts of 4 s instead of one.

**Tests.** `TestGatewayWithUnsealedCertificatesBecomesReady`, `TestExclusionSuspendsSigningUntilTheCertificatesAreReadAgain` and `TestGatewayWithARevokedKeyStaysUnreadyInAnOutage`. The script `readyz-passes-while-gateway-cannot-sign` no longer waits for a receipt, and fails without the fix.
`TestGatewayIsNotReadyWhileItCannotSign` steps the clock again.

# A gateway stays suspended until the release of its certificate's ranges

**Found by** the independent test of the [fix for lost certificates](lost-sealed-certificate.md), a model. It is a cost of that fix, which the manual had understated.

**How it showed.** Gateways were added while the journal's survivor was down. The journal and a range of each certificate were then lost.
4 to 7 of 10 transfers committed during the outage, and none from the exclusion on, while `range recover` waited at its `loss_id`.

**Cause.** After an exclusion, a gateway needs its keys in a stored head, or must read their records through complete ranges. The survivor's head lacked them. No head has an unsealed certificate either.

**Not fixed.** The supply step would have to prove that no later decision gives the certificate up. That was not tried. The suspension stays, because without it a log can become unverifiable.

**Test.** `TestKnownBugGatewayIsSuspendedUntilTheReleaseOfItsCertificate` is an expected failure.

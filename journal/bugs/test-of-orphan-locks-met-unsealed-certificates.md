# The alert test of orphan locks failed now and then

**Found by** CI.

**How it showed.** `TestCauseFiresExactlyItsAlerts/orphan_locks` got the diagnosis `STOPPED` instead of `PARTLY_MOVING`. Both gateways stayed unready, at `tree_size=0`.

**Cause.** The test killed a request range within two seconds of the cluster's start, before the gateways' certificates were sealed. If the random layout put a request row
of each gateway on the killed nodes, neither became ready after its restart. That is the open bug `TestKnownBugGatewayWithUnsealedCertificatesStaysUnready`.

**Change.** The test waits for a checkpoint first, and no longer ignores the alert of an unready gateway. The bug itself is not fixed.

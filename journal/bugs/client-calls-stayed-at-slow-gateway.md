# Java and TypeScript kept their calls at a very slow gateway

**Found by** the independent client test, a model. At 6 kbit/s toward one of two gateways, Java failed 99 and TypeScript 200 of 40,000 transfers.

**Cause.** Heartbeats still arrived, and nothing else moved a call: neither one behind the [send window](client-expired-calls-were-uploaded.md), nor the 16 KiB that the least window had already sent.

**Fix.** Unsent items move after 250 ms to a ready gateway that can send at once. A stream ends if bytes have waited for a whole period, and a sent item would expire before the rest arrives at that rate.
`received_bytes` never counts too few, so this needs no probe. The stream stays if the other gateway's link was slow too in the last ten minutes, because the client's own link is then the likely cause.

A first draft took any period for a measurement. A burst at the end of a quiet period would then have looked like a slow link.

**Cost.** The slow gateway gets calls again once its link has drained, and those take up to two more seconds. On the client's own slow link, calls that would expire are repeated once.

**Tests.** `TestUnsentTransfersLeaveASlowGateway` and `TestSentTransfersLeaveALinkThatCarriesOnlyHeartbeats`, for all three clients.

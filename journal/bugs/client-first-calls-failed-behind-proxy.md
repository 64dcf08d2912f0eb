# The Go client's first calls failed at a hung or isolated gateway behind a proxy

**Found by** an independent test of [an earlier fix](client-stays-at-failed-gateway-behind-nginx.md), a model.

**Cause.** The bytes of other calls could have been part of a large message, so a silent stream stayed until a call had expired. An unready stream stayed for its calls in flight, because ending it in an outage of the whole cluster only makes them ambiguous.

**Fix.** The client opens a second stream on the same connection. If that reaches a ready gateway, it replaces the first. For a silent stream, its heartbeat must come within 100 ms, which shows that the link holds no large message.
The second stream is kept, because a proxy that takes turns would give a third to the failed gateway. A replacement that falls silent in its first 5 s stays, so a wrong guess does not repeat a download for ever.

A stream that has had no first heartbeat for 400 ms is replaced in the same way (`TestHungOpeningIsReplacedBesideOtherCalls`).

With real nginx and a paused gateway, the previous release's client failed transfers in three of eight cases. The first version of the fix still did in three of 40, each time at a second pause: it kept a replacement for a whole minute. The final one failed no call in 48, and its slowest transfer took 3.5 s.

| Rejected without a run | Why |
|---|---|
| Parsing HTTP/2 frames to attribute the bytes | It duplicates the transport, and gRPC does not tell a stream's ID. |
| One connection for each stream | On a slow link, one connection's download would silence the others. |

**Remains.** The independent test of the clients, a model, paused a second of three gateways within those 5 s, and calls expired in 7 of 29 trials (`TestKnownBugCallStaysAtASecondHungGatewayBehindAProxy`).
The client cannot tell that from a repeated download that delays the replacement's heartbeats. Any bound on the replacements leaves such a case, and without a bound the download never ends.

**Cost.** Up to five short streams a second for each stream that is silent, slow to open, or unready with calls in flight. With a round trip above 100 ms, a busy client still waits for its timeout at a hung gateway.

**Tests.** `TestFirstCallLeavesAHungStreamWithinTheTimeout`, `TestFirstCallLeavesAHungStreamBesideOtherCalls` and `TestCallInFlightLeavesAnIsolatedGatewayBehindAProxy`.
The mock of two earlier tests, whose bytes stand for a large result, now also delays a new stream behind those bytes. Their assertions are unchanged.

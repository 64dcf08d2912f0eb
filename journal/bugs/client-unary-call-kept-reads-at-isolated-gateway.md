# Unary calls kept the Go client's reads at an isolated gateway

**Found by** an independent test of [an earlier fix](client-stays-at-failed-gateway-behind-nginx.md), a model. Behind nginx, the reads of a client that also made admin calls or overlapping unary calls kept failing.

**Cause.** The end of a read stream cancelled its unary calls, so the client did not end the stream while any was in flight.

**Fix.** When a stream only leaves an unready gateway, its unary calls pass to the next stream. They still end when that one fails.

**Cost.** None known.

**Tests.** `TestReadsLeaveAnUnreadyGatewayBesideAUnaryCall`. `TestAdminCallStaysAtUnreadyGateway` shows that the calls continue.

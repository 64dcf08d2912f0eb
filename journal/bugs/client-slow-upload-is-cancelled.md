# The client cancelled a slow upload that would have met its deadline

**Found by** the independent client test, a model. It was a regression of [the fix for large stalled requests](client-stalled-requests.md).

**How it showed.** 440 KB at 1 Mbit/s took 3.7 s with one gateway, and ended `DEADLINE_EXCEEDED` with two.

**Cause.** The client could not tell a slow upload from a stalled one, and moved the call after 1.3 s. That fix had called this harmless, but the second upload no longer fitted.

**Fix.** Each message of a stream has `received_bytes`, the gateway's count for the connection. Its growth counts as an answer. Earlier clients ignore the field.
HTTP/2's window updates cannot serve: gRPC sends one only after a quarter of the window.

**Test.** `TestSlowUploadStaysWhileTheGatewayReceivesIt`. Its first form could pass without the fix, because the probe overtook its 2 MiB; it now also sends a request that fits into the buffers.
`TestAPI/gRPC/received_bytes` covers the gateway. The tester's script passes with real gateways.

**Open.** A proxy that ends TLS gives each call its own connection, so the count does not cover a unary call (`TestKnownBugSlowUploadToSeveralProxiesIsRepeated`).
Three further ideas were rejected without a run. TCP's acknowledgements show nothing once the proxy's buffer has the request. Pings between its frames would show progress, but gRPC cannot send them, and servers limit their rate.
A longer wait would fail the calls on a link that has really stalled.

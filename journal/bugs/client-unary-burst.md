# A burst of unary calls never ended behind nginx

**Found by** the independent test of the connectors, a model. Of 3,000 concurrent openings through nginx with its own certificate, 2,400 to 2,999 failed after 20 s, in all three clients.

**Cause.** nginx opens a TLS connection for each unary call. A thousand handshakes delayed the heartbeats, so the client ended its stream, cancelled the calls, and sent them all again.

**Fix.** A stream that ends with more than 64 unary calls in flight limits them to 64, and the limit grows by 50 a second. Java and TypeScript also got Go's limit of about 1,000.
That was [too broad](client-restart-throttled-unary-calls.md). A fixed limit of 64 was rejected, because receipts and searches wait a second or two each.

**Cost.** After such a failover, a gateway takes 19 s to get a thousand concurrent unary calls again. On four shared cores the burst takes 7 s from Java and TypeScript, and 17 s from Go.

**Test.** `TestBurstOfUnaryCallsEndsBehindACongestedProxy`.

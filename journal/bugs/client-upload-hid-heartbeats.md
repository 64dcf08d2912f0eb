# The TypeScript client took its own upload for silence

**Found by** the independent client test, a model. At 1 Mbit/s, a batch of 10,000 transfers was uploaded again and again, and ended `UNKNOWN` after 40 s.

**Cause.** Node's HTTP/2 session does not read while a write is pending, so the heartbeats lay unread for seconds.

**Fix.** A `Duplex` between the session and the TLS socket completes each write at once. The [send window](client-expired-calls-were-uploaded.md) alone would not cover a large unary request,
and not counting silence during a write would delay the failover from a hung gateway. A ping also waits behind an upload, so any received byte now counts as its answer, as in Go and Java.

**Cost.** One more copy of each byte. The wrapper uses `_createSecureConnector`, an extension point that grpc-js marks as experimental.

**Test.** `TestHeartbeatsCountDuringASlowUpload`.

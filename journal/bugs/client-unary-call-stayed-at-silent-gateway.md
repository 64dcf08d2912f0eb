# A unary call stayed at a gateway that fell silent after expired reads

**Found by** the independent test of the clients, a model.

**How it showed.** Reads expired on a slow link, so the Java or TypeScript client reopened its stream. The link then stopped before the new stream's first heartbeat.
A search in flight failed at its deadline, although another gateway was ready.

**Cause.** An [earlier fix](client-expired-reads-filled-the-link.md) kept the unary calls from such a reopening until the next heartbeat. That included every timeout of the opening.

**Fix.** An opening that times out ends the unary calls if another stream is ready. Without one they have no better gateway, and continue.

**Cost.** A download is repeated at another gateway if the late results delay the new stream's first heartbeat by over 2 s.

**Test.** `TestUnaryCallLeavesAGatewayThatFallsSilentAfterExpiredReads`, for all three clients. The Go client passed it before.

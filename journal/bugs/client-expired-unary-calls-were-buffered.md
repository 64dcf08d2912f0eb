# Expired calls filled the memory of all three clients

**Found by** the independent client test, a model, as a lead from the code for Java and TypeScript.

**How it showed.** The [send window](client-expired-calls-were-uploaded.md) had already bounded transfers on a slow link, but not unary calls. A client made 400 calls of 6 KB every 2 s at 256 kbit/s, with a timeout of 2 s.

| Resident memory in MiB, from the first round to 45 s | Before | After |
|---|---|---|
| Go | 38 to 137, rising | 38 to at most 57 |
| Java | 176 to 465 | 176 to at most 239 |
| TypeScript | 112 to 175 | 118 to at most 130 |

**Cause.** An expired call returns its permit at once, but the transport keeps its frames until the link has carried all earlier ones. HTTP/2's flow control covers neither headers nor resets.
Java and TypeScript also wrote a stream's items while the gateway did not read it, if `received_bytes` grew through other calls or was absent.

**Fix.** A health check follows a unary call that has expired. While it has had no answer for a second, no unary call starts on that connection. It is repeated after 1, 2, 4 s and so on, because a proxy may pass it to a gateway that hangs.
Java and TypeScript write a stream's next message only once the transport has taken the previous one, as Go does.

| Rejected without a run | Why |
|---|---|
| Unary calls in the send window | Behind a proxy that ends TLS, `received_bytes` does not count them. |
| The length of the transport's queue | Only TypeScript can read it. |

**Cost.** Up to one health check per round trip while unary calls expire. The fix bounds memory only: concurrent unary calls share the link equally, so all of a burst that exceeds it still expire.

**Tests.** `TestExpiredUnaryCallsAreNotBufferedForALinkThatCarriesNothing` and `TestExpiredTransfersAreNotBufferedForAStreamThatIsNotRead`, for all three clients.

# A repeated batch never ended on a slow link

**Found by** the independent client test, a model. At 1 Mbit/s, a caller that repeated the unfinished transfers of a batch still had 6,000 of 10,000 left after 12 rounds, although all had committed.

**Cause.** The clients wrote every call to the transport at once. Each round waited behind the expired calls of the previous one.

**Fix.** A stream keeps at most a window of bytes beyond the gateway's `received_bytes`. The window starts at 16 KiB, and follows the bytes received in a second. Calls behind it stay in the client, and expire there without becoming ambiguous.
The batch now takes three rounds. The Go client moves calls that the window holds back to another gateway.

`received_bytes` also counts framing and other calls, so the queue would still grow under a lasting backlog. After four such seconds a stream therefore waits for a result of its latest message.

| Rejected | Why |
|---|---|
| gRPC's own readiness | The socket's buffer takes megabytes before it reports anything. |
| Results as the acknowledgement | Calls that wait for a slow range would block all others. |
| A health check as the acknowledgement | Behind nginx it can reach another gateway, which may hang. |

**Cost.** The first large batch of a stream needs a round trip for each doubling of the window, seven for 1.5 MB. If a link becomes slow while its stream is idle, the next batch is still sent with the earlier window.

**Tests.** `TestExpiredTransfersAreNotUploadedOnASlowLink` and `TestWindowKeepsASlowLinkBusyAndItsQueueShort`.

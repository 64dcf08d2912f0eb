# The Go client stayed with a gateway that its requests did not reach

**Found by** the independent client test, a model.

**Symptom.** A fifth of all transfers ended `UNKNOWN` beside a healthy gateway.

**Cause.** A heartbeat counted as progress, but it acknowledges no input.

**Fix.** Calls without an answer trigger a gRPC health check on the same connection, and move if it has no answer within a second. An acknowledgement in the heartbeat was rejected: it changes the API, and a gateway pauses a backlogged stream on purpose. The first version allowed exactly a second, and an independent test, a model, found that it cancelled every import call at 4 Mbit/s. The timeout now grows with the requests in flight.

**Test.** `TestCallsLeaveAGatewayThatRequestsDoNotReach`.

**Large requests.** At 1 Mbit/s the timeout was 8 s per megabyte in flight, so those calls reached their deadline first. Only a count of received bytes from the gateway would tell a stall
from a slow upload, but the client need not know: moving is right in both cases if another gateway is faster. It now allows for 100 Mbit/s until a second gateway has exceeded that too, which shows that its own link is slow.
A draft kept one flag for the client, set by the first move. A path that drops only large packets would have stalled again after each reconnection, with the long timeout.
`TestLargeRequestsLeaveAStalledConnection` fails without this, and `TestSlowUploadsRepeatOneCallAtMost` bounds its cost.

**Cost.** On a [slow link](client-slow-upload-is-cancelled.md) to proxies that end TLS, the first large calls are cancelled once after about a second. If two gateways stall within ten minutes, the second has the long timeout.

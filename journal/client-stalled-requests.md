# The Go client stayed with a gateway that its requests did not reach

**Found by** the independent client test, a model.

**Symptom.** A fifth of all transfers ended `UNKNOWN` beside a healthy gateway.

**Cause.** A heartbeat counted as progress, but it acknowledges no input.

**Fix.** Calls without an answer trigger a gRPC health check on the same connection, and move if it has no answer within a second. An acknowledgement in the heartbeat was rejected: it changes the API, and a gateway pauses a backlogged stream on purpose. The first version allowed exactly a second, and an independent test, a model, found that it cancelled every import call at 4 Mbit/s. The timeout now grows with the requests in flight.

**Test.** `TestCallsLeaveAGatewayThatRequestsDoNotReach`.

**Open.** With large requests in flight, a stall looks like a slow upload until their deadline (`TestKnownBugLargeRequestsStayAtAStalledConnection`). Only a count of received bytes from the gateway would tell them apart.

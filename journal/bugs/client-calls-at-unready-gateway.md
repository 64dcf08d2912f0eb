# Calls stayed at a site that was cut off

**Found by** the independent test of the client libraries, a model. When the leading site lost its links to the others, the calls in flight of Java and TypeScript ended `NOT_ATTEMPTED` after 4.7 s.

**Cause.** `is_gateway_unready` steered only new calls, and heartbeats kept the stream open. A retry could also go to an unready gateway, because it only avoided the previous one.

**Fix.** As in Go, a stream ends if its gateway is unready and finishes no call for the silence timeout, while another is ready. Admin calls do not count. A retry prefers its previous gateway to an unready one.

**Cost.** The moved operations become ambiguous until another gateway answers.

**Test.** `TestCallsLeaveAGatewayThatIsNoLongerReady`.

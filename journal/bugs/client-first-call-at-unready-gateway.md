# A new client's first call went to a gateway that was not ready

**Found by** the independent client test, a model.

**How it showed.** With one of two gateways cut off from the nodes, `kalden status` reported `STOPPED` in up to 19 of 20 runs while transfers committed.

**Cause.** A gateway that is not ready gets calls if no ready one has an open stream. That was also true while the others were still connecting, and an admin call never moves afterwards.

**Fix.** In a client's first second, such a call waits while any other stream is still opening.

**Test.** `TestFirstCallWaitsForAReadyGateway`, `TestFirstCallUsesAnUnreadyGatewayIfTheOtherNeverAnswers`.

**Cost.** If no gateway is ready and one does not answer, a command starts a second later.

# The Java and TypeScript clients never recovered from an outage

**Found by** the independent test of the client libraries, a model. After an outage of 6 s at 1,000 calls/s and a round trip of 30 ms, every call ended `UNKNOWN` for minutes, while the ledger committed it.

**Cause.** A stream counted as stalled once a call expired without any result since it was sent, however recently that was. After an outage the queue always has calls with under a round trip left,
so each new stream was reset before its first result. In Java, the late result of an expired call did not count as an answer either.

**Fix.** Such an expiry only starts a timeout, which any result cancels. It ends 2 s after the call was sent, which is the time that a stream may take to open, and no earlier than one silence timeout after the expiry.
A link on which a stream can open thus cannot cause the loop. Not sending calls with little time left was rejected: it needs an estimate of the round trip, and one caller's short timeout would still reset a stream.

**Cost.** A connection that passes only heartbeats is left 300 ms later.

**Tests.** `TestSteadyCallsCommitAgainAfterAnOutageBeyondTheirDeadline` and `TestTimeoutBelowTheRoundTripLeavesTheStreamOpen`, for all three clients.

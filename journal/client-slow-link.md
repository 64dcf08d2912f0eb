# A large result on a slow link counted as silence

**Found by** the second independent client test, a model.

**Symptom.** At 4 Mbit/s, a statement of 1,000 entries timed out with two gateways and took 0.5 s with one.

**Cause.** Only a complete message counted as progress, so the client left each gateway in turn.

**Fix.** A kilobyte that arrives within one tick counts too, times `StreamsPerGateway`: the heartbeats of 32 streams hid a stall. Counting every byte was rejected: a gateway whose event loop is stuck still acknowledges data.

**Test.** `TestLargeMessagesOnASlowLinkAreNoFailure`.

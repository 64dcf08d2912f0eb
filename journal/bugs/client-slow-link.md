# A large result on a slow link counted as silence

**Found by** the second independent client test, a model.

**Symptom.** At 4 Mbit/s, a statement of 1,000 entries timed out with two gateways and took 0.5 s with one.

**Cause.** Only a complete message counted as progress, so the client left each gateway in turn.

**Fix.** About a kilobyte beyond the heartbeats counts too. A fixed kilobyte in one tick let the heartbeats of 32 streams hide a stall. A kilobyte
per stream in one tick failed 8 streams at 4 Mbit/s, as the independent client test, a model, found; the surplus now accumulates across ticks. Counting every byte was rejected: a gateway whose event loop is stuck still acknowledges data.

**Tests.** `TestLargeMessagesOnASlowLinkAreNoFailure`, `TestSlowResultCountsAsProgressWithManyStreams`.

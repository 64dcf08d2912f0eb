# An oversized request was retried as an overload

**Found by** the independent test of the client libraries, a model, as a lead. A unary request above 32 MiB was sent until its deadline, although the contract calls it invalid.

**Cause.** gRPC reports both with `RESOURCE_EXHAUSTED`, and the clients checked only the items of streams.

**Fix.** All three refuse it without sending it.

**Test.** `TestOversizedUnaryRequestIsInvalid`.

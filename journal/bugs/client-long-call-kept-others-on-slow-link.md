# A call with a long deadline kept the Go client's other calls on a slow link

**Found by** an independent test of [an earlier fix](client-stays-on-degraded-link.md), a model.

**Cause.** A stream moves all its calls or none, and compared its upload with the longest timeout. The stream of transfers also ignored the unary requests that shared its connection.

**Fix.** The calls move if the upload exceeds any timeout, unless one call can finish but cannot afford a repetition: its timeout is under three times the upload. Every stream counts its connection's unary requests.
Moving only the late calls was rejected: the next stream would open behind the long upload, and its timeout would cancel that upload anyway.

**Cost.** A long upload is repeated once, also on the client's own slow link. A call that only just fits still keeps shorter ones of its stream, because either choice fails a call.

**Tests.** `TestLongCallKeepsNoOtherOnADegradedLink`, `TestTransferLeavesALinkThatALongCallFills` and `TestUploadIsRepeatedOnlyIfItsLongCallsCanAffordIt`.

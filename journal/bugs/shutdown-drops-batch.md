# A shutdown dropped the answer to a started batch

**Found by** the independent client test, a model.

**How it showed.** After SIGTERM during a batch of 10,000 transfers, the connection closed without a response; 4,856 had committed.

**Cause.** Admission control kept starting the batch's items until the connections were closed, after 2 s.

**Fix.** No item starts after the first 0.5 s, so the rest is `NOT_ATTEMPTED`. After 2 s, unary calls are answered with what they have, and connections close 0.5 s later. Short calls that arrive as the shutdown begins are still served.

**Test.** `TestShutdownAnswersABatchThatCannotFinish`.

**Cost.** A shutdown can take 2.5 s instead of 2.

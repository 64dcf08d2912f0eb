# Concurrent batches got no outcomes on a slow link

**Found by** the independent test of uploads, a model. 16 callers shared a client at 1 Mbit/s, started at different times, and repeated the unfinished parts of their batches. They got 0 (Go, TypeScript) and 38 (Java) final outcomes a second, while transfers kept committing.

**Cause.** The queue behind the [window](client-expired-calls-were-uploaded.md) was FIFO. Under a lasting backlog each call left it in its last second, spent that second in the transport, and ended `UNKNOWN`.

**Fix.** Every 100 ms a stream moves to the end of its queue the calls that have less than two of the window's periods left, and have used half of their time. Only the order changes, so the rules for `NOT_ATTEMPTED` are the same.

| Rejected without a run | Why |
|---|---|
| Failing such calls at once | They succeed if the link recovers, or if nothing else waits. |
| The newest call first | A lasting backlog would starve calls with a long deadline. |
| New item IDs for moved calls in Java and TypeScript | Their detection of a stall compares IDs, and would end a healthy stream. |

**Cost.** A backlog is scanned ten times a second. In Java and TypeScript, a message of moved calls can end a drain early. A timeout of under about three periods still leaves too little time behind a full window.

**Test.** `TestBacklogSendsTransfersNearTheirDeadlineLast` fails with all three earlier clients.

**Later,** Java and TypeScript also [moved calls to another gateway](client-calls-stayed-at-slow-gateway.md).

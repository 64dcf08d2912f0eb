# A Go client's first batch waited behind its own receipts

**Found by** the independent client test, a model.

**How it showed.** With the backup stopped and 1,100 receipts waiting, every transfer of `PostTransfers` ended `NOT_ATTEMPTED`.

**Cause.** The bulk stream opens at its first use, on a connection whose 1,024 calls the receipts held.

**Fix.** Unary calls leave room for all streams and probes. The guide gives nginx the same limit.

**Test.** `TestWaitingUnaryCallsNeitherBlockABatchNorEndAtAnUnreadyGateway`.

**Cost.** Eight fewer concurrent unary calls on a connection.

# Waiting receipts failed a client's openings and cancellations

**Found by** the independent client test, a model. With the backup stopped and 1,100 receipts waiting, `OpenAccount` and `CancelRequest` ended `DEADLINE_EXCEEDED`, in all three clients.

**Cause.** All unary calls to a gateway shared one queue and one limit, which follows from the gateway's 1,024 calls on a connection.

**Fix.** Each method has its own queue, and at most eight calls in flight for each permit that is still free. Methods that fill up one after another get 889, 99 and 11 of 1,000.
A list of the methods that can wait was rejected: any call waits while its range is unavailable. A call that expires in the queue now says that it was not sent.

**Cost.** One method has a ninth fewer concurrent calls at each gateway.

**Test.** `TestWaitingCallsLeaveRoomForOtherMethods`, for all three clients. `TestWaitingUnaryCallsNeitherBlockABatchNorEndAtAnUnreadyGateway` now needs many methods to fill the connection.

# Cancelled gRPC calls leaked their reservations

**Found by** the independent client test, a model.

**How it showed.** One of some thousand calls that were cancelled as they finished kept its response reserved until its connection closed.

**Cause.** grpc-go drops a data frame that is queued after its stream's reset without freeing the buffer, whose release ends the reservation.

**Fix.** grpc-go cancels the stream's context before it queues the reset, so a check after `SendMsg` sees every such case. Unary methods are registered as streams of one message, as grpc-go does internally, so that the handler makes that call. Watching the context would be wrong: it also ends when a handler returns, while the response is unread.

**Test.** `TestResponseToAResetStreamIsReleased`.

**Cost.** None.

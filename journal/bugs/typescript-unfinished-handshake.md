# The TypeScript client waited forever for a handshake

**Found by** the independent test of the client libraries, a model. The client never returned to a gateway that hung and was then reset, and a program could not exit after `close` beside a hung gateway.

**Cause.** grpc-js has no timeout for the TCP, TLS or HTTP/2 handshake, and closing a channel does not destroy a socket that is still in one.

**Fix.** A resolver gives grpc-js an address with an `AbortSignal`, which it passes to `net.connect`. `close` aborts it. A channel that is not ready at an age of 10 s is closed and replaced.
Wrapping the TLS connector was rejected, because it gets the socket only after the TCP handshake, which hangs when a machine is off.

**Cost.** The client uses the experimental resolver interface of grpc-js. A connection through an HTTP proxy is replaced too, but its socket is not destroyed.

**Tests.** `TestClientReturnsToAGatewayThatWasResetDuringAHandshake` and `TestProgramExitsBesideAHungGateway`.

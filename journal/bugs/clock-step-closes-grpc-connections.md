# A backward step of a gateway's wall clock closes its gRPC connections

**Found by** the independent history check, a model.

**How it showed.** Within 50 s of a step of 120 s, the gateway closed each connection to `grpc_listen_address` once. Calls in flight ended `UNAVAILABLE`, and a retry settled them.

**Cause.** The keepalive of grpc-go v1.85.0 compares wall-clock times, so after the step no read counts as activity.

**Fix.** The gateway turns that keepalive off, and pings and closes these connections itself, by the monotonic clock. v1.86.0 has the same code. Without any keepalive, the calls of a
vanished client would keep their memory. A mere timeout of our own would not do: after the step the library sends only one ping, so an idle client would look dead.
The Go client keeps the library's keepalive, because it repeats the calls of a closed connection.

**Test.** `TestFixedBugs/clock-step-closes-grpc-connections`, and the tests in `grpc_keepalive_test.go`.

**Cost.** One reading of the clock per read, and one pass over the frame headers of each write.

# The TypeScript client reported committed transfers as not attempted

**Found by** the independent test of the links, a model. When a gateway got SIGTERM under load, or the credential was revoked, dozens of committed transfers ended `NOT_ATTEMPTED`. Java and Go were right.

**Cause.** After `ABORTED`, `UNAUTHENTICATED` or `PERMISSION_DENIED`, a client takes the items without a result for unattempted. But grpc-js delivers an error status at once, and drops the responses that it still holds.
The [wrapper of its socket](client-upload-hid-heartbeats.md) let the status overtake them, so this was an unreleased regression: the client of `b2df62df` passes the tester's script.

**Fix.** The gateway ends a stream with the trailer `kalden-result-count`. The TypeScript client takes the stream for drained only if it has received that many results. Otherwise the sent items are ambiguous, and a retry replays them.
Never taking it for drained was rejected: every shutdown or revocation would then end calls as `UNKNOWN`.

**Cost.** One more trailer. At a gateway of an earlier release, or after dropped responses, the TypeScript client's calls in flight end `UNKNOWN` unless a retry succeeds.

**Tests.** `TestResultsJustBeforeTheEndOfAStreamAreNotTakenForUnattempted`, for all three clients. `TestAPI` checks the trailer.

# The TypeScript client dropped its connection during a slow upload

**Found by** the independent test of the connectors, a model. At 1 Mbit/s, with the documented silence timeout for such a link, a large batch never committed.

**Cause.** The keepalive ping waited behind the upload for more than its fixed timeout of 10 s. Unlike the other gRPC libraries, grpc-js does not take received data for an answer.

**Fix.** That timeout is at least the silence timeout.

**Test.** `TestTypeScriptPingWaitsBehindASlowUpload`.

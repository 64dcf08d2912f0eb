# One denied read failed permitted calls

**Found by** the independent test of the client libraries, a model. With the role `audit`, one `GetAccount` made a concurrent `ReadFeed` fail with `PERMISSION_DENIED`, in Java and TypeScript.

**Cause.** The end of a stream gave its status to the unary calls to that gateway too.

**Fix.** A stream that is rejected leaves them running, since the gateway evidently answers. Repeating them instead would starve a waiting call beside frequent denied reads.

**Test.** `TestDeniedReadFailsNoOtherCall`.

# The TypeScript client sent its calls to the proxy for plain HTTP

**Found by** the independent test that followed the manual, a model. With `http_proxy` set, every call ended `NOT_ATTEMPTED`, while Go and Java committed.

**Cause.** grpc-js falls back to that variable, also for TLS.

**Fix.** Its proxy support is on only if `grpc_proxy` or `https_proxy` is set.

**Test.** `TestProxyForPlainHTTPIsNotUsed`.

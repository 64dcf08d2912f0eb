# A build with Go 1.27 deadlocked gRPC streams

**Found by** the model that wrote the write scheduler, by reading `x/net`.

**Symptom.** With Go 1.27.0, `TestAPI/gRPC/slow_reader` hung until its timeout. With the tag `http2legacy` it passed in 0.3 s.

**Cause.** Without that tag, `x/net` leaves HTTP/2 to `net/http` and ignores the write scheduler.

**Fix.** Such a build now fails, with a message that names the tag. `go.mod` can neither set a tag nor bound the toolchain from above.

**Test.** `TestAPI/gRPC/slow_reader` with `GOTOOLCHAIN=go1.27.0`, which CI does not use.

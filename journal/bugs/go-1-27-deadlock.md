# A build with Go 1.27 deadlocked gRPC streams

**Found by** the model that wrote the write scheduler, by reading `x/net`.

**Symptom.** With Go 1.27.0, `TestAPI/gRPC/slow_reader` hung until its timeout. With the tag `http2legacy` it passed in 0.3 s.

**Cause.** Without that tag, `x/net` leaves HTTP/2 to `net/http` and ignores the write scheduler.
That scheduler let a stream's `WINDOW_UPDATE` overtake its unread results. `net/http` queues it behind them, so a client that sends before it reads stops after one window.

**First fix.** Such a build failed, with a message that named the tag. A newcomer's first command then failed too.

**Fix.** The scheduler is deleted. The streams of `net/http` have a window of 1 GiB, so they need no update while their results are unread. The connection's window of 4 MiB,
whose updates overtake data, still bounds the memory. The price is that one stream which is no longer read can fill that window; it used to take four.
The documentation of `net/http` names 4 MiB as the largest window, but its source accepts 2 GiB in Go 1.26 and 1.27.

**Test.** `TestAPI/gRPC/slow_reader`, also with `GOTOOLCHAIN=go1.27.3`.

**Why `listen_address` keeps its own gRPC handler.** Both ways to leave all gRPC to grpc-go were rejected from its source, and not built.

| Option | What it breaks |
|---|---|
| Assigning a connection by its [first request](../decisions/api-port.md) | One connection can no longer carry both protocols, which the API promises. |
| `grpc.Server.ServeHTTP` | It sends headers before every status, and a client's retry policy repeats only a call that has received none. It also reads a body without flow control, and starts three goroutines per call. An adapter that hides all that would be about as long as the handler. |

# gRPC and HTTP on one port

## Problem

A gateway has one URL for gRPC and HTTP/JSON. `grpc.Server.ServeHTTP` can share a port with `net/http`, but it
bypasses gRPC's own HTTP/2 transport, which carries the transfer streams. It was not measured here. So each
connection has to be assigned to one of two servers.

## Options

| Option | Verdict |
|---|---|
| By ALPN: a client that offers only `h2` is gRPC | Rejected. It misroutes JSON clients that speak only HTTP/2, and gRPC clients or proxies that also offer `http/1.1`. |
| By the content type of the first request | Chosen (`internal/server/gateway/apiserver/listener.go`). |

A gRPC client sends no request until it has the server's HTTP/2 settings. The listener therefore sends empty
settings, reads up to the first request header, and replays the bytes to the chosen server. It removes the
client's acknowledgement of those settings, which `net/http` would treat as a protocol error.

Checked with curl 7.88 (default, `--http1.1`, `--http2-prior-knowledge`), Node's `http2` module, `@grpc/grpc-js`,
Python's `grpcio` 1.83 (the C core), and Go's `net/http` and gRPC.

## Costs

- The first HTTP/2 request of a connection waits for the acknowledgement, at most one round trip.
- One connection cannot mix the two protocols. A proxy in front needs a separate pool for each.

That last cost ended this design: see [unary-calls.md](unary-calls.md).

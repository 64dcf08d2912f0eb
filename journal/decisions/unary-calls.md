# Unary calls: one connection for both protocols, and their CPU time

## Problem

Most services send one transfer per call. At 20,000/s that cost a gateway 145 to 173 µs of CPU time per call; the targets are 70 for
gRPC and 100 for HTTP. Above the gateway's capacity, goodput fell to a quarter, and after an outage retries kept it at zero.
The first request also [fixed a connection's protocol](api-port.md), which breaks proxies.

## Servers

Prototypes on `bfd9a3f` gave these costs in µs. They ran on a busy machine, where that commit cost 96 to 124 by gRPC.

| Option | Cost | Verdict |
|---|---|---|
| An HTTP/2 server of our own on `http2.Framer` | 45 to 63 | Rejected: we would own flow control and flood defences, to save about one core. |
| fasthttp for HTTP/1.1 | 57 to 67 | Rejected: a second HTTP stack, on which every limit has to be repeated. |
| `grpc.Server.ServeHTTP` | 129 to 191 | Rejected: it also reads request bodies without flow control. |
| gRPC framing in a `net/http` handler | 130 to 144, for a trivial service | **Chosen for `listen_address`.** It reads message lengths from `Request.Body`. |
| grpc-go's transport | 65 to 100 | **Chosen for `grpc_listen_address`.** |
| Decoding with protojson; `encoding/json/v2`; by hand | 5.3; 1.1; 0.5 | **v2**, into the generated structs. Whatever it refuses goes to protojson, which words the errors. |

Three things went wrong with `net/http`, or stayed wrong:

- It queues a stream's `WINDOW_UPDATE` behind data that waits for flow control, so a client that sends before it reads deadlocked
  after 1 MiB. A write scheduler fixes that. Its API is deprecated, and `x/net` drops its own server from Go 1.27 on, unless
  built with the tag `http2legacy`. The test "slow reader" hangs without it.
- The Go client's streams at 20,000/s cost 80 and 96 µs per transfer instead of 60 and 67 (busy machine). The client now offers
  `grpc-exp` in ALPN, which gives it grpc-go on the same address.
- grpc-go has no documented way to learn a message's length before it buffers the message. Reserving the largest length would allow
  six concurrent calls, and a small limit would refuse batches. One undocumented method remains, in `transportReader`.

## Pacing

No function dominates the profile; wake-ups, system calls and cache misses do. Above 4,000 calls/s, package `pacing` reads sockets
every 2 ms and joins the HTTP/2 writes in between, and the loop stops spinning. Three alternating runs on a quiet machine, with 4 vCPUs
for the gateway and three nodes. The generator wrote one call per socket write at Poisson times, on 16 HTTP/2 or 600 HTTP/1.1 connections.

| Variant | CPU time (µs) | p50 (ms) |
|---|---|---|
| gRPC before | 149, 145, 149 | 7.6, 6.7, 6.4 |
| gRPC-only address, with stream workers and one hash of the token | 141, 141, 153 | 7.4, 6.0, 6.2 |
| Paced | 117, 108, 114 | 8.3, 7.4, 7.8 |
| And the loop's batches 0.5 ms apart | 101, 97, 95 | 9.2, 8.6, 8.5 |
| **1 ms apart** | 101, 84, 89 | 10.1, 7.9, 9.8 |
| HTTP/1.1 before | 167, 166, 173 | 8.9, 9.0, 8.0 |
| Direct handler, JSON v2, batches 0.5 ms apart | 137, 140, 136 | 6.3, 6.4, 6.1 |
| And paced | 125, 129, 123 | 7.4, 6.3, 6.8 |
| The same for JSON over HTTP/2 | 138, 134, 135 | 9.3, 7.5, 8.6 |
| And each handler's stack grown at its start (removed) | 139, 134, 137 | 9.2, 8.9, 8.9 |
| gRPC through `net/http` | 143, 139, 141 | 8.7, 8.7, 8.9 |

In three later runs the chosen variant cost 94, 87 and 88. Ticks of 4 ms gave 80, 76 and 82, but added up to 3 ms to p50, which is not worth a
fifth of a core. Huge pages (91, 90, 92) and 256 stream workers instead of 1,024 (90, 83, 91) changed nothing.
Of the public generators, `ghz` measured 70 µs at 34,600/s, and `vegeta` 133 at 20,000/s over HTTP/1.1 and 191 at 13,200/s over HTTP/2.

Both targets are missed. Not built: taking the sockets out of Go's poller, which saved the prototypes 10 to 25 µs, but needs a
`net.Conn` of our own with deadlines.

The first version slept between batches in `nanosleep`, which keeps the goroutine's processor. A gateway with one CPU then
served 570 calls/s instead of 5,100.

## A second profile

The profile is flat, and its largest parts are atomic operations on lines that another CPU holds. Alternating runs of 3 s with the stock Go clients, on 4 vCPUs
of a machine whose speed drifted by 20% between series. Each row has the costs in µs with and without that change alone.

| Change | With | Without | Verdict |
|---|---|---|---|
| HTTP/1.1: deadlines reach the socket only when a read or write needs them | 121, 125, 119; 107, 103, 102 | 131, 128, 129; 87, 107, 107 | Kept |
| HTTP/1.1: no read that detects a disconnect, while the transfer can start at once | the same | 147, 118, 143; 97, 108, 121 | Kept |
| Both of those, with `vegeta` at 13,000 to 20,000/s | 107, 106, 110 | 118, 119, 123 | |
| gRPC: `SO_RCVLOWAT` on busy sockets, so that packets do not wake the poller | mean of ten: 82 | 85 | Removed: within the noise, and nothing with `ghz` |
| gRPC: a pooled timer instead of a context | 80, 74, 78 | 71, 82, 83 | Removed |
| Profile-guided optimization: gRPC; HTTP/1.1 | 71, 83, 80; 110, 106, 109 | 80, 74, 78; 113, 113, 111 | Not adopted: 0 to 4% for a rebuild of every package |
| `GOMAXPROCS` 3 | 77, 77, 83 | 80, 74, 78 | No gain |
| `GOMAXPROCS` 2 | 75, 81, 80 | 94, 100, 99 | Not adopted: p99 rose from 42 to 70 ms |
| A result as JSON without reflection, in a microbenchmark | 0.5 | 2.1 | Kept |

## Overload

A refused unary call costs nearly as much as an executed one. With thousands of runnable handlers the loop waited for a processor in
every round trip, admission control took that for a slow cluster, and the CPU went to refusals. A budget of refusals per connection
was rejected on paper: all connections would pause together. Instead, a tick reads nothing while more than 32 goroutines per processor
are runnable. Work that has begun thus has priority, and refusals get only spare CPU time.

A gateway of 2 vCPUs that was offered 100,000/s committed 37,000 to 44,000/s by gRPC on 1 to 64 connections, and 19,000 to 21,000/s by JSON
on 16 to 4,000 (14,000 on one). It spent less CPU time per transfer than below its capacity. That generator never cancels a call.

The excess waits in the sockets, and ages there. The limit of 1,024 streams bounds that to a fraction of a second per connection.
A client that overloads a gateway through very many connections, with short deadlines, can still have its calls expire unread.

The stock Go clients, against a gateway of one vCPU, showed two more faults:

- A tick's allowance is in bytes, so it held JSON batches to 28,000/s, and to 77% of that under overload. With a batch charged a quarter of its bytes, they reach 33,000 to 52,000/s.
- gRPC through `net/http` had a goodput of 55 to 80%. The client's window updates wait unread behind its calls, so 7,000 responses were blocked, and the
  write scheduler tried each after every event, for 17% of the CPU time. It now tries 16.

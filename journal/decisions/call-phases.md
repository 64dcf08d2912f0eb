# Phases of calls, and the floor

**Problem.** At full size, transfers had a p99 of 155 to 430 ms on half-idle machines, and nobody could tell which step or machine the slowest had waited for.
The trace of slow requests keeps one call per 250 ms, which gives examples but no shares.

## Phases

The limit of the slowest 1% is unknown while a call is recorded, and differs between an interval, a gateway and the cluster.

| Option | Result |
|---|---|
| One histogram per phase | The p99 of each phase, but not the phases of the calls at the p99 |
| A ring of sampled calls | A reader must poll it faster than it wraps |
| **One histogram per phase and per bucket of the whole latency** | Counters, which can be subtracted and added over gateways. Any quantile selects its rows afterwards. A row takes 11 KB, and is allocated on first use. |

The event loop only writes the call's timeline, from times that it already has, and seals it. The goroutine that encodes the response adds it to the histograms, and so measures that wait too.
`BenchmarkProfile` gives 19 ns on the loop and 89 ns outside it, without an allocation. Pages and signing jobs each read the clock once more.

`app` at 8,000/s on four cores of a busy machine, alternately, for 8 s each. The later build's benchmark also probes the floor eight times a second.

| Build | Gateway CPU, µs per transfer | Node CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| Without | 89, 88, 86 | 235, 235, 224 | 10.1, 10.9, 10.1 | 66, 68, 102 |
| With | 93, 87, 88 | 243, 236, 236 | 11.9, 11.1, 11.4 | 71, 76, 89 |

Nodes record nothing, so their 3% is the probes or noise. A call is attributed to the node whose response ended its longest phase. The gateway cannot see that node's followers.

## The floor

A probe makes five dependent round trips over the gateway's routes, with real quorums. Independent samples of each link would miss that one paused machine delays several hops.
The probes of `health` were not used, because they wait in the event loops and behind the frames. Probes therefore have their own TLS connections, selected by ALPN, which needs no cluster version.
They run only on request: a permanent probe would double the connections between hot nodes.

| `app` on four shared cores | Floor: p50; p99, ms | Transfers: p50; p99, ms |
|---|---|---|
| 200/s | 1.8; 5.9 | 3.9; 28 |
| 200/s, round trip of 2 ms | 12.3; 14 | 13.5; 25 |
| 10,000/s, `GOMAXPROCS` 2 | 4.4; 30 | 13; 61 |
| 10,000/s, `GOMAXPROCS` 8 | 2.3; 10 | 14; 48 |
| `bank` at 1,500/s, `GOMAXPROCS` 2 | **9.0**; 28 | 9.9; 34 |

**The floor is an upper estimate.** Its goroutines cost about 0.35 ms per round trip. The first guess, that goroutines are independent of the database, is also wrong for a process without a free processor:
Go then polls the network late, while the loop reads its own sockets. In the last row the floor exceeded the 8.2 ms that transfers spent in the gateway. Round trips timed by the kernel would avoid that, and were not built.
It omits one delay: a probe takes its routes from the loop, so it starts after a pause of the gateway.

The first version probed 50 times a second at any rate. With six voters that is 1,800 round trips a second, so the rate now follows the load.

## Where the time goes on one machine

`bank` at 1,500/s in the last row above, in milliseconds. The cores were 85% busy, and no node stood out among the slowest calls.

| Phase | p50 | p99 | Median of the slowest 1% |
|---|---|---|---|
| Transfer: cohort | 0.1 | 2.7 | 0.1 |
| Locks (signing) | 4.0 (0.1) | 18 (1.8) | 20 (0.1) |
| Commit timestamp | 0 | 3.2 | 0 |
| Commit | 3.1 | 13 | 14 |
| Response | 0.3 | 3.1 | 0.6 |
| **Total** | 8.2 | 30 | 36 |
| Page: timestamp | 1.0 | 6.2 | 3.0 |
| Hot range | 0.1 | 9.5 | 5.9 |
| Archive | 2.8 | 13 | 13 |
| **Total** | 5.3 | 22 | 25 |

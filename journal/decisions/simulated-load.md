# Measuring a network on one machine

## Problem

On loopback a round trip costs nothing, so a protocol of seven looked fast. Separate machines show the truth, but differ by a factor of
two between runs, and 600 nodes need 75 of them.

## `--round-trip`

| Option | Assessment |
|---|---|
| `tc netem` | Needs privileges and a kernel module that our kernel lacked |
| A delay inside the transport | Changes the code under test, and omits clients. On Linux the runtime's timers fire up to 1 ms late. |
| A relay process with two goroutines and a `timerfd` per direction | Built first (`656215c`). Each packet woke two threads. |
| **A relay process with a few polling threads** | Chosen. They poll every 50 µs while they hold data, and subtract their cycle time from the delay. |

Three alternating runs of `mixed` on 32 vCPUs, with the protocol of five round trips:

| Load | Goroutines: p50 (ms); relay's cores | Polling threads |
|---|---|---|
| 20/s at 10 ms, where the round trips alone take 50 ms | 56.5, 56.5, 55.4; 0.3 | 54.3, 54.3, 53.8; 1.0 |
| 25,000/s on nine nodes at 3 ms | 46, 43, 41; 5.8 | 38, 34, 32; 3.8 |
| 100,000/s on three nodes at 3 ms | 77, 52, 49; 3.6 | 43, 45, 37; 2.4 |

The relay accepts connections for a process that is down, so a peer sees a failed handshake instead of a refusal, and redials after
up to 0.5 s instead of 20 ms. Do not time restarts through it. The relay for macOS, which uses goroutines, has only been compiled.

## Simulated machines

`simbench` gives each machine one interface that takes 30 µs per packet, pauses for 3% of the time, and merges the queued frames of a
connection. The round trip is 2.2 ms and a sync 1.5 ms. The cost per packet was fitted to real clusters. With the protocol of seven
round trips and ranges spread over all nodes, `mixed` at 25,000/s had these p50 and p99, in ms:

| Nodes | Simulated | Separate machines |
|---|---|---|
| 9 | 32, 47 | 45, 79 |
| 75 | 53, 69 | 91, 160 |
| 600 | 214, 283 | collapse |

So it ranks designs but is optimistic. The p99 of a short run mostly reflects the longest pause; compare with `-pause-share 0`.

Round trips are counted as latency: a call's median with a 10 ms round trip and free syncs, divided by 10 ms, and the reverse for syncs.
That needs no tracing in the production code, and includes waiting that a trace would not show. It found at once that the protocol's two
syncs took three: a node that receives a transfer's second entry has just begun to sync the first.

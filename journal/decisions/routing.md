# Routing and transport

## Problem

A transfer sends about eight operations to range leaders and has about 60 µs of CPU in total, so an
operation cannot have its own message, timer or allocation. Cached routes go stale at every split
and election, and transfers must continue while placement is down.

## Router

Operations queue per range and kind. At the end of a loop batch each queue becomes one request, and
the requests for one node become one frame. One 10 ms sweep enforces deadlines while anything is pending.

**Lookup.** A B-tree holds the ranges, behind a direct-mapped table of 1,024 hints per key table.
`BenchmarkRoundTrip` gives the time per 64-byte operation from `Send` to `Complete`, in batches of
256 with uniform keys, including a fake node. Three alternating runs on a shared 32-vCPU AMD EPYC:

| Ranges in use | B-tree only | With hints |
|---|---|---|
| 16 | 232 to 267 ns | 157 to 165 ns |
| 1,024 | 579 to 634 ns | 381 to 405 ns |
| 65,535 | 1,830 to 2,130 ns | 2,280 to 2,440 ns |

The goal of 150 ns is nearly met only while operations share requests. From 1,024 ranges on, almost
every operation is its own request. Hints were expected never to hurt, but at 65,535 ranges they
almost always miss and cost about 15%. They stay, because the evidence tail, the oracle and hot
accounts hit them at any size. A larger table is untried.

The alternatives below were rejected by reasoning, without being built.

| Alternative | Why not | Choice |
|---|---|---|
| Resend all queued operations to the next replica during an election | At 25,000 records/s of 500 bytes, 300 ms of backlog is 3.75 MB per attempt. | Each attempt sends one operation. The rest follow when a leader is named or answers. |
| Follow every leader hint | Followers name a deposed leader, which redirects back: a busy loop. | The leader of a term is accepted once. |
| A resend replaces the earlier request | A response slower than the resend interval would never be accepted. | All transmissions stay valid, and the first result wins. |
| Rely on heartbeats alone | A leader with a stalled disk or no quorum can still answer them. | After 100 ms without an answer, the other replicas are asked for the route. |
| Judge availability by the age of requests | A read that waits for a lock would make a healthy range unavailable. | An empty read probes the range after 500 ms. |
| One lookup per missing key | A cold gateway would send thousands. | One lookup per gap between cached ranges: the directory first, and nodes from 10 ms on. |

In `TestLeaderFailover` (simulated time, 1,000 operations), the stall ends 2.4 ms after the election
when the leader was killed, 2.3 ms when it was silent, and 81 ms when it still answered heartbeats.
`oracle.md` has figures for real processes.

Without placement, a gateway finds a range by asking up to 32 known nodes per round. The time that
this takes in a cluster of hundreds of nodes has not been measured.

## Transport

One mutual TLS connection per pair carries both directions. `crypto/tls` makes a system call per
16 KiB record, so a buffer beneath it sends a batch in one call per 256 KiB. Write buffers are
pooled, and the read buffer adapts between 2 KiB and 256 KiB. The gain of each buffer by itself was
not measured. One run of `BenchmarkSend` gave 1.1 µs per 100-byte frame, and 690 MB/s for 64 KiB frames.

TCP doubles its retransmission interval during a partition, so a connection can stay silent long
after the partition heals. `TCP_USER_TIMEOUT` closes it after 1 s, and a dial times out after 500 ms.
Measured once, in a network namespace whose loopback interface was set down and up:

| Event | Time until a new frame arrives |
|---|---|
| End of an outage of 0.9 s; 3.5 s; 7.1 s | 325 ms; 253 ms; 168 ms |
| The peer listens again (5 trials) | 17 to 21 ms |

The kernel had no `netem`, so loss beyond a working interface was not measured. The option exists
only on Linux.

After a simultaneous dial both connections stay open, and both sides send on the one dialed by the
lower name. Closing the other at once would lose its frames or report a false disconnect; it closes
when it has been idle.

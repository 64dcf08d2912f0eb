# Starting calls in cohorts

## Problem

Every stage of the data path starts as soon as it is free, so time that an optimisation saves becomes smaller batches. At 25,000/s of `mixed`
a transfer took about 400 µs of CPU time, and at 110,000/s about 170. The difference is the fixed cost of frames, syncs and thread wake-ups.
A prototype that started calls only at multiples of 10 ms of the wall clock halved the cost at 9,000/s. But it delayed an idle cluster, and at
saturation it raised p99 from 89 to 141 ms. The goal was 240 µs at 25,000/s, which is six cores, at a p99 of 25 ms.

Unless stated, figures are from `kalden bench --accounts 50000 --entry-details=false` for 2 to 3 s, with three nodes and three gateways on an otherwise idle
machine with 32 vCPUs (AMD EPYC). Variants were switches in one binary, and alternated. All three runs are listed.

## Design

The first call of a **cohort** waits for 25 µs per concurrent call, at most 5 ms. All calls that have arrived by then start in one batch of the loop.

- Below 20 concurrent calls there is no delay. The calls of the first message do not count, so one caller of large batches never waits.
- A cohort of 512 calls starts at once. This removed the loss at saturation.
- A delay whose second half adds less than a quarter of the cohort costs a credit. Without credits, the gateway delays nothing for 500 ms.

It replaces the minimum interval between the loop's batches, which made a call wait at each of its hops. The client now also sends all calls of
10 ms to one gateway [on loopback](../measurements/latency-account.md#loopback), because the number of cohorts in a cluster is what costs time.

## Moderate load

| `mixed` at 25,000/s | CPU per transfer, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before | 410, 385, 405 | 6.0, 6.6, 6.0 | 18, 13, 15 |
| At most one cohort in each 4 ms of the wall clock, the first at once | 339, 341, 325 | 7.0, 6.7, 8.8 | 13, 12, 16 |
| The same, not aligned between gateways | 310, 309, 311 | 8.0, 8.0, 8.9 | 15, 14, 16 |
| Aligned, and secondary commits wait 4 ms instead of 2 | 310, 389, 332 | 8.0, 6.7, 7.5 | 14, 13, 14 |
| The last, and 0.5 ms between the router's flushes | 324, 335, 321 | 7.7, 8.2, 7.4 | 15, 14, 13 |
| Instead 0.5 ms between the loop's batches | 296, 282, 298 | 8.7, 9.4, 8.8 | 14, 15, 16 |
| Aligned, 8 ms | 291, 255, 267 | 10.2, 10.5, 11.1 | 18, 17, 18 |
| No cohorts; one gateway per 10 ms of the client | 398, 376, 384 | 7.3, 6.5, 6.5 | 19, 15, 15 |
| That client; a delay of up to 5 ms, or until half of the concurrent calls wait | 345, 351, 337 | 6.7, 7.7, 7.1 | 13, 16, 15 |
| The same, and the client lingers for 1.5 ms from 16 calls in flight on | 315, 316, 332 | 7.8, 7.8, 7.5 | 15, 15, 14 |
| **That client; a delay of up to 5 ms** | **240, 246, 267** | 9.9, 9.6, 11.4 | 17, 16, 19 |

The final code, with credits, default pages and four gateways, took 253 to 275 µs in six runs, at a p99 of 16 to 21 ms. That is 6.3 to 6.9 cores, so **the goal is narrowly missed**.

## High load

| Largest cohort | `mixed` at 110,000/s: CPU, µs | p99, ms | `peak` at 200,000/s: CPU, µs | p99, ms |
|---|---|---|---|---|
| Before | 210, 171, 176 | 143, 36, 32 | 102, 90, 96 | 41, 39, 53 |
| 256 | 173, 170, 171 | 31, 37, 31 | 82, 88, 91 | 37, 38, 46 |
| 1,024 | 164, 162, 166 | 32, 29, 33 | 88, 84, 87 | 41, 41, 42 |
| 1,024, with the former interval between batches | 161, 160, 160 | 35, 33, 31 | 91, 88, 89 | 45, 41, 47 |

Unary calls had that interval too. At 20,000/s on six busy vCPUs they took 73, 92, 91 and 105 µs of the gateway with it (the two gRPC ports, HTTP/1.1
and HTTP/2; one run), and 74, 100, 96 and 99 without.

## Callers that wait for their results

A delay can only harm a fixed number of synchronous callers: once all of them wait in the cohort, nothing more arrives. These are thousands of calls per second,
from 128 goroutines of the Go client and one gateway on six vCPUs, in runs of 0.6 s. The machine was less busy for the last two rows.

| Rule | Transfers | Balance reads |
|---|---|---|
| Before | 18.8, 19.7 | 78, 80 |
| A delay of up to 5 ms | 15.8, 11.5 | **23, 20** |
| Or until three quarters of the concurrent calls wait | 15.4, 16.0 | 62, 54 |
| Or until half of them wait | 18.0, 19.1 | 89, 73 |
| Before | 28.9 | 114 |
| **A delay of up to 5 ms, with credits** | 31.6 | 117 |

The rule of one half needs no state, and we expected it to make the delay about as long as a call's latency. But a client that changes gateways leaves each one idle
between its turns, so the cohorts stayed small, and the rule kept only a third of the gain. Credits tell the two kinds of traffic apart by what a delay yields.

## Wrong guesses

- Aligning the gateways by the wall clock gained nothing: their cohorts then queue behind each other at the nodes, and part after the first round trip.
- Starting the first call of an interval at once, as Nagle's algorithm does, adds a tiny cohort whenever a client turns to the gateway.
- Fewer stream messages did not pay. The client and the gateway each waited up to 2 ms for an eighth of the calls in flight. At 25,000/s of `mixed` that took 262, 253 and 261 µs
  against 264, 239 and 255. At 160,000/s it saved 4 of the 77 µs of gateways and client, and p50 was 31, 21 and 45 ms, under a profiler, against 22, 16 and 26.
- Waiting longer at a later hop saved at most a tenth. The router's [spacing of frames](gateway-packets.md) stays, because it also acts on the later round trips, where the network limits packets.

# Where a transfer's time goes on separate machines

## Problem

Five round trips are 12 ms on the [test machines](../../docs/operations/deployment.md#test-machines), yet `mixed` at 25,000/s had a p50 of 26 ms.
We suspected thread hand-offs, timers and syncs.

## Method

A temporary build kept a histogram per step in every process, with the kernel's receive timestamps, and recorded steal time, collections and
the longest step per 100 ms. Nine nodes of 4 vCPUs, four gateways and the client of 8 each.

The same binary on the same machines had a p50 of 18.8 ms and, five minutes later, of 26 to 32 ms, as other tenants loaded the hosts. Runs in sequence
therefore cannot resolve 1 ms. All processes instead switched between the variants by the wall clock, every 0.5 s, and each variant got 8 to 16 slices of one run.
Differences between variants without an effect suggest a noise of about 0.7 ms at p50 and 5 ms at p99.

## The account

Means in ms, in a run with p50 22.3 and p99 39. A TCP echo beside the load took 2.9 ms (p99 11 to 15), and 2.1 to 2.5 without it.

| Step | Mean | Of which the network |
|---|---|---|
| The generator is late; the client's linger | 0.4 | |
| Client to gateway and back, with gRPC | 2.6 | 2.5 |
| Gateway: from decoding to the loop; from the loop to encoding | 0.4; 0.4 | |
| Locks: one prewrite (next table); waiting for the slowest of four, with signing (0.3) | 8.4; 1.9 | 5.0 |
| Commit timestamp, beyond the locks | 0.4 | |
| Primary commit (next table) | 8.5 | 5.0 |
| **Total** | **23** | **12.5** |

The first three rows are from a second run, scaled to the first one's 3.8 ms outside the transaction.

| One replicated write | Mean |
|---|---|
| Gateway to leader and back, by TCP's estimate | 2.5 |
| Waiting for the two loops, and their batches | 0.9 |
| Waiting to be proposed | 0.1 |
| Leader to follower and back | 2.4 |
| The follower's log write: the disk; two hand-offs | 0.55; 0.2 |
| The rest of the replication: the follower's previous write, and the two loops | 0.7 |
| Applying: the range's previous round, two hand-offs of 0.15, the round, and the loop's batch | 1.0 |

No step beside the network exceeds 1 ms. A leader sent 10,000 packets and proposed 5,500 entries a second, and its loop was 55% busy, a third of that in `send`.

**The p99** is the same path on slower machines. In a run with p50 32 and p99 69, the host withheld 0.55 cores from one leader and 2.3 from the client.
That leader's batches, log writes and rounds all took two to three times as long as in the run above, and the echo's p99 is itself five times its median.
Of the 21 slowest moments, 10 coincided with over a core of steal time on that leader or a gateway, and 4 with a log write of over 15 ms.
The load generator collected garbage four times a second, but rare collections changed nothing.

## What each option gains

Changes of p50 in ms against the unchanged variant of the same run; one figure per run. The runs' own p50 were 19 to 32 ms.

| Option | Transfers | Note |
|---|---|---|
| **All calls of a client's 10 ms go to one gateway** | **-3.4, -2.6, -1.4** | Reads -0.9, -0.6, +0.2. Gateways use 20% less CPU time. Kept. |
| **Those ticks go to the faster gateways** | **-3.1** | Reads -2.7; p99 -9. Kept: see [below](#slow-gateways). |
| Runs of 256 calls per gateway instead of 64; of 1,024; of 8 | -1.4, -1.9, -2.3; +0.8; +2.6 | A count makes runs long at low rates. |
| Transfers and reads on different gateways, for 10; 30; 100 ms | -2.2; -3.1; -1.2 | |
| One gateway for 30 ms instead of 10 | +2.1 | The burst queues there. A paused gateway would also stop all calls for as long. |
| Commits of busy accounts are not sent lazily | -0.7 | Reads -0.6, and -4 at p99: within the noise. It adds Raft frames, and failed `TestFramesAndSyncsPerTransferStayLevel` (2.05 against a limit of 2.01). Dropped. |
| Speculative reads of busy accounts too | -0.2 | Reads -0.2 |
| Rounds on the loop, without hand-offs | +0.8 | An upper bound, as the loop may not wait for a disk. Leaders use 14% less CPU time, but acknowledge 0.6 ms later. |
| Followers write the log on the loop | +0.6 | Likewise |
| A job per round; writes before reads in rounds of their own | -0.1; +0.3 | |
| A leader syncs its own log at most every 2 ms | +1.3 | |
| Every write is proposed at once | +0.3, +0.6, +1.2 | |
| A CPU of its own for a node's loop; also spinning | +0.2; -0.9 | Spinning costs 0.4 cores per node. |
| Scheduler slices of 0.1 ms; of 0.3 to 0.5 ms | -0.9, +0.4; -0.4, +0.7 | p99 was 4 to 8 ms lower in three runs, and more in one with a disturbance. Not established. |
| Reno instead of the machines' BBR | +0.8 | Slices of 12 s |
| No linger in the client; 1 ms instead of 0.2 | +0.5, +1.7; -0.1 | |
| No pacing of flushes; no tolerance; at least 1 ms between flushes | +1.9; -0.8; +1.0 | |
| Batches of a node at least 0.5 ms apart | +3.6 | |
| Lazy commits after 6 ms instead of 2 | +0.7 | |
| A client with four threads; with rare collections | -0.3, +0.5; -0.3 | |
| Each other member of a copyset as its leader | 27.5 to 33.3 in all | Slices of 8 s. The steal time follows the load, so choosing leaders by their delay was not built. |

## Slow gateways

A transfer makes four of its five round trips from its gateway. One gateway had a round trip of 2.0 ms to the nodes and two had 3.8, so their transactions took 22 to 29 ms
on average in the same seconds. No health rule applies to so small a difference. The client now measures each gateway by Little's law, and gives those above the median few ticks.
It keeps at least half of them, so that many clients cannot all choose one, and at least two, so that a paused gateway does not stop all calls.

p50/p99 in ms, in slices of 2 s:

| Client | 25,000/s | Reads | 50,000/s | Reads |
|---|---|---|---|---|
| Runs of 64 calls | 27.1/62 | 14.3/64 | 39.1/87 | 24.5/95 |
| One gateway per tick | 25.7/53 | 14.5/49 | 34.9/88 | 22.2/92 |
| And the faster ones | **22.6/44** | **11.8/40** | **31.4/61** | **18.3/60** |

At 25,000/s a gateway used 1.10, 0.89 and 0.78 cores. A limit of 1,024 calls per tick and 2,048 pending ones gave 34.3/71 at 50,000/s, where the reads kept crossing it.

## Loopback

Where packets are cheap, the burst on one gateway costs time. On one shared machine with a load average of 60 to 70, in alternating runs of 4 s:

| `mixed` | p50 (ms): runs of 64 calls; one gateway per tick | p99 | CPU per transfer (µs) |
|---|---|---|---|
| 25,000/s | 7.2, 5.7, 5.7; 7.4, 5.6, 6.5 | 21, 20, 21; 26, 23, 18 | 441, 447, 463; 361, 370, 385 |
| 55,000/s | 9.5, 8.4; 10.2, 9.5 | 29, 24; 42, 100 | 257, 245; 216, 209 |

We chose latency over that sixth of the CPU time: the client prefers no gateway while its calls take under 10 ms on average. `bfd9a3f` used 465 to 497 µs at 25,000/s there.

With one gateway per tick, three trials each of `stallbench gateway-killed gateway-silent` had stalls of at most 11 and 18 ms, and no error.

## Against the previous release

The [figures](../../docs/operations/deployment.md#the-banks-cluster) are from a build of `2965e89` before its last rebase. Both clusters stayed up on the same machines, and the idle one used up to
0.6 cores of two nodes for a minute of background work. 50 `uniform` transfers/s had a p50/p99 of 15/23 ms, against 31/76 for `bfd9a3f` just after its load.

In the five-minute run, p50/p99 per 30 s were 19/35, 17/37, 18/37, 19/36, 29/68, 29/60, 27/54, 26/55, 26/53 and 23/49. One node was degraded by a starved CPU from the start, and after a minute the tail's leader
replaced it in the hot set, which changed nothing. The step after two minutes coincided with the first archive pass of the request ranges. But a later run of `fbdbc78`'s client
on that archived ledger had 18/35, 18/38, 21/46 and 26/51 per 10 s, so the archived state is not the cause. These runs had no histograms: whether the passes or the hosts slow such intervals is not known.

A second set of machines separated the two, with one sample per second of the archived rows and of each machine's steal time. At `ec1095d` five minutes had 16/36 and no step:
the median p99 per 10 s was 24 to 35 ms without a pass and 25 to 36 with one, but all six intervals with a second above 60 ms had a pass. In 30 minutes at 35,000/s, the passes were as busy throughout,
while the median p99 per two minutes went from 39 to 43 ms with little steal time on the gateways to 64 to 72 with 1.3 to 1.7 cores of it. So the steps come from the hosts, and single slow seconds from the passes.

Before this work, five minutes had 26/57 at `65f40c8` and 38/93 at `bfd9a3f`, on other machines. Alternating runs of `904d64d`, with a round trip of 2.2 ms:

| Load | Transfers | `bfd9a3f` | Reads | `bfd9a3f` |
|---|---|---|---|---|
| Nine nodes, 25,000/s for 40 s | 27/50, 25/46, 27/51 | 34/81, 31/70, 35/72 | 14/51, 13/48, 14/51 | 17/83, 14/70, 17/79 |
| Nine nodes, 50,000/s for 20 s | 36/77, 33/81, 33/91 | 39/104, 38/132, 38/71 | 22/90, 19/84, 20/116 | 21/155, 19/319, 19/90 |
| Three nodes, 25,000/s for 15 s | 33/155, 37/105, 39/93 | 42/310, 46/581, 39/68 | 18/199, 20/116, 20/86 | 21/371, 25/649, 18/75 |
| Nine nodes, 50 `uniform` transfers/s for 5 s, twice | 18/30, 18/29 | 22/34, 22/31 | | |

## Wrong guesses

- **Hand-offs.** Removing them gains nothing, because the loop then does the work and its other messages wait.
- **Any saved wait is a gain.** The system batches by being late: a faster step makes more and smaller frames, entries and signatures, which slow the loops and the tunnels.
  Only larger batches that cost no wait helped. The client can make them, by not dividing its calls among gateways. Clients below 6,400 calls/s gain nothing.
- **BBR.** Its pacing held data back in under one of a thousand samples.
- The first runs kept their data across a restart. The cold caches made all members of the hot set lead, which cost about 4 ms.

# Separate machines before the hot set

These runs used `bfd9a3f` and commits shortly before it: seven round trips per transfer, ranges on every node, and a sequential sealer.
[Deployment](../../docs/operations/deployment.md#the-banks-cluster) has the current figures.

## Test machines

"Separate machines" are AMD EPYC virtual machines with 4 GiB per vCPU. Their speed varies by up to a factor
of two, and the slowest lost 30 to 50% of their CPU time to the host. Their network is a user-space tunnel,
which takes over half a core of a busy machine. No machine sent over 130 MiB/s.

| Round trip of a UDP echo | Median (ms) | p99 (ms) |
|---|---|---|
| At 2,000 transfers/s | 2.2 to 3.1 | 7 to 14 |
| Scale-out, under load | 2.5 to 4.7 | 8 to 30 |
| The bank's cluster, nearly idle | 2.4 | 19 |
| The bank's cluster under load; from its gateways | 3.3; 20 | 33; 43 |

A transfer waits for [five round trips](../../docs/internals/transactions.md) in sequence. These figures were measured with seven, which took 15 to 22 ms of the p50 of 20 to 32 ms at
2,000/s (42 ms in one run). **The highest rate with p99 <= 50 ms was 25,000/s**, on three nodes: p50 29 ms, p99 46 ms.
Two other runs of it had 56 and 110 ms. No faster network between machines has been measured.

Each gateway and each load generator had its own machine. The generators are those of `kalden bench`, with one shared
merchant. Percentiles are rounded up by as much as 10%.

## Scale-out

![Transfers per second against machines](scale-out.svg)

`peak`, one million accounts, one node per machine of 8 vCPUs, `memory_mib` 8192, steps of 6 s at rising rates, each
after 2 s of warm-up. "Served" is the highest step without a refusal and within 2% of its rate; "most" is the highest
throughput of any step, under overload. Each row is one run. Gateways had 8 vCPUs, and 6 in the last row.

| Nodes | Gateways | Tails | Served per second | p50, p99 (ms) | Sealing lag | Most |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 | 130,000 | 100, 560 | 2.8 s | 189,000 |
| 6 | 4 | 1 | 200,000 | 46, 240 | 2.4 s | 240,000 |
| 12 | 6 | 1 | 250,000 | 75, 420 | 12 s, rising | 268,000 |
| 3 | 2 | 3 | 160,000 | 56, 120 | 2.6 s | 193,000 |
| 3 | 2 | 3 | 100,000 | 62, 220 | 1.7 s | 157,000 |
| 6 | 4 | 6 | 250,000 | 83, 290 | 2.6 s | 293,000 |
| 6 | 4 | 6 | 200,000 | 68, 320 | 2.7 s | 375,000 |
| 12 | 6 | 12 | 600,000 | 68, 320 | 2.7 s | 594,000 |
| 12 | 6 | 12 | 400,000 | 68, 350 | 3.0 s | 554,000 |
| 24 | 12 | 24 | 650,000 | 75, 750 | 3.5 s, rising | 663,000 |
| 24 | 12 | 24 | 500,000 | 83, 510 | 4.4 s, rising | 907,000 |

- With several tails, the mean of the most grew 1.9, 1.7 and **1.6** times per doubling, taking the last row for 24 nodes. **500,000/s had a p99 of
  200 ms at best**, on 12 nodes.
- In the last row the nodes were not saturated: 907,000/s was 99% of that step's rate, with p50 83 ms and the median machine half idle. All
  refusals from 650,000/s on came from 4 of the 12 gateways, and one generator stopped before the last step.
- All other rows predate two [fixes](scale.md#the-merchant-stopped-24-nodes), for a hot account and for
  tails that shared a leader. Without them, 24 nodes **collapsed at 1,000,000/s**.
- Balances and sampled evidence were verified without a violation. The first run of each pair was not verified, and
  2 of the 12 generators on 24 nodes were stopped before they had finished.

## The bank's cluster

This run predates the [hot set](../../docs/internals/placement.md#hot-set): transfers wrote to every node.

600 nodes in three racks on 102 machines of 5 vCPUs (`cpu_count` 3, `memory_mib` 2048, `replace_after` 20 s), with 12
gateways of 5 vCPUs and one tail. Opening 18 million accounts took 304 s. One run of `mixed` at 25,000/s followed, for
160 s. The gateways had an [experimental change](scale.md#wrong-guesses) to the sealer's catch-up.

| Before the first fault | |
|---|---|
| Transfers | p50 160 ms, **p99 320 ms**, no error |
| Reads | p50 83 ms, **p99 380 ms**, no error |
| Share of all operations | 20% on the busiest node, the tail's leader, at 0.6 cores; 4% on the next; 0.1% on the median node, at 0.3 cores |
| Sealing lag | At most 2.7 s |

Most of that latency is probably the gateways' round trip of 20 ms: with 600 peers a packet carries few operations, and each gateway's
tunnel handled about 40,000 packets a second. An older commit had p99 200 to 260 ms on machines of 8 vCPUs.

A stall is the longest time in which no generator had a transfer acknowledged. p99 is the highest of any second during the fault.

| Fault | Stall (ms) | p99 (ms) | Failed transfers |
|---|---|---|---|
| Oracle's leader killed | under 30 | 380 | 0 |
| Oracle's leader paused | 281 | 680 | 0 |
| Gateway killed | under 30 | 510 | 0 |
| Gateway paused | under 30 | 680 | 0 |
| Tail split, then its leader moved | 61 | 750 | 0 |
| Tail's leader killed | under 30 | 910 | 0 |
| Three machines (15 nodes) destroyed, and the repair | 87 | 560 | 0 |
| A rack cut off for 14 s | 34 | 560 | 0 |
| That rack reconnected | 317 | **over 5,000** | **31,745**, of 4.0 million in the run |

- The destroyed nodes held 92 ranges. 90 had three copies again after 23 s, and two evidence ranges after 40 s, both
  including `replace_after`.
- While the rack was cut off, a new tail had moved to a machine that lost half its CPU time to the host. That node became
  unresponsive 5 s after the rack's return, and the load ended before the recovery. [Placement](../../docs/internals/placement.md#splits) now keeps a
  tail off such a node, which has been [tested on nine nodes](failover-under-load.md#the-rack-that-returned) but not at this size.
- All 18 million balances and the sampled evidence were verified.
- `kalden audit --concurrency 64 --rate 10000000 --timeout 60s` passed in 163 s: 22 million records, 26 million entries and all
  3,649 replicas.

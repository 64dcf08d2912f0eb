# 1.2 million transfers a second

## Problem

The [sealer](../decisions/sealer-speed.md) and the [tail count](../decisions/tail-count.md) had been redesigned for this rate, but no cluster had been run above 100,000 transfers/s since.
All runs here are single ones of `uniform` on [separate machines](../../docs/operations/deployment.md#test-machines), with nodes of 8 vCPUs and a rate that rises from zero.
[docs/operations/deployment.md](../../docs/operations/deployment.md#scale-out) has the final figures. Most runs changed several things, so few gains are known by themselves.

## Roofline

| Per transfer | Measured | At 1.2 million/s |
|---|---|---|
| Nodes, with three replicas and the archive | 90 µs, and 26 in the tunnel | 4.5 of each node's 8 vCPUs |
| Gateways | 23 µs, of which about 9 on the loop; 740 bytes sent | Eleven saturated loops |
| Sealer | 38 bytes, and 0.55 µs on one thread | 44 MiB/s and two thirds of that thread |
| Disk writes | 2.6 KB | 105 MiB/s per node |

So the rate needs every node equally busy, and nothing that one range or one gateway does for all.

## Runs

| Nodes, gateways | Start | Result | Cause |
|---|---|---|---|
| 9, 4 | Defaults | Overloaded at 210,000/s; lag 48 s | The sealer's scans were paced. It fell behind, so its own rate said that one tail was enough. Ranges ended up at 0 to 370,000 operations/s per node. |
| 9, 4 | Nine tails, scans not paced | Lag 1.6 s up to 316,000/s, then overloaded | The whole archive was one range. Its three nodes missed the flush limit and gave up their leaders. |
| 30, 14 | A prepared layout: ten disjoint copysets with tails and archive | 1.2 million/s, p50 120 and p99 890 ms | Gateways got equal rates, and had mean latencies from 59 to 589 ms. The sealer read only two intervals at once. |
| 15, 9 | Defaults; spanning, partitions, skipped runs | 560,000/s for 50 s, p50 55 and p99 103 ms, no error | Gateways served 48,000 to 77,000/s, at 38 to 66 ms. |
| 32, 20 | Defaults, rising by 11,000/s each second | Collapsed at 500,000/s | Moves began before the splits, and copied whole ranges. A node whose two peers were degraded led everything, filled its queue and refused the admin requests that would have relieved it. Abandoned moves counted as repairs, which stop balancing. |
| 32, 20 | `set-tails 30` on the empty cluster | 1.2 million/s for two minutes, p50 89 and p99 190 ms, lag 2.1 s, no error | |
| 32, 20 | Defaults, 7,000/s each second; forecast | Overloaded at 590,000/s; lag 67 s | Four tails took 140,000/s each, and splitting 26 more off one of them outlasted the timeout. The second attempt did not announce those of the first, so twelve stayed on one copyset. Nineteen standbys scanned beside a slow sealer, and made its appends conflict. |

## Final runs

They added the earlier growth of tails, the second announcement, and the longer wait of standbys.

- The first tail still limits the ramp. It saturated at about 190,000/s with 20 gateways, before the 7.5 s above the threshold and the 3 s of the change had passed.
- The run at 550,000/s **failed its verification**: each generator's balances summed to about -495.5 million, and one's to 10 billion less. That is what the `peak` run before it had paid
  to the shared merchant (8.25 million transfers, 12% of them, 500.5 on average), and the merchant's funding. Every single balance matched. A [repetition at a small scale](../bugs/benchmark-sum-with-shared-merchant.md) confirmed this.
  A benchmark with a shared merchant now has accounts of its own.
- On the ramp, the last 5 s with a p99 within 100 ms were at 300,000/s, while nine nodes were hot. No rate below 550,000/s was held for two minutes.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| The load needs over three quarters of the nodes | The hot set spans the cluster, so its balancing by weight applies and a node has two peers for most ranges | Ending the hot set, as before, balances replica counts within three, which is half of a node's hashed ranges. Keeping a third of the nodes for tails would give each 130,000 records/s to lead, and the whole archive; not run. |
| When to split | At once, by weight, when the set grows | Load splits halve one range per node and 10 s, and only on a node that is near its limit. |
| When to partition the archive | When all members lead | At creation it would give every cluster up to a hundred more ranges. By size it takes 18 million transfers for the first split. |
| When to grow | On a forecast from two consecutive increases | A lower threshold would also make a step to a steady load copy data. |
| When to add tails | From 150,000/s for 7.5 s, then from 75,000/s per tail | At 120,000/s for 3 s, opening a million accounts added six tails for good. At 200,000/s p99 was already 200 ms. |
| Pacing of the sealer | None | Its work is proportional to the load, so a limit only delays it. A catch-up is bounded by eight pages per tail. |
| Parallel sealing | Buckets by time, and bundles hashed on three threads: 0.23 µs per record | Several sealing gateways are not needed: the one that seals receives 44 MiB/s, and clients send it about 15% fewer calls. |
| Slower gateways | The client skips a stream that has 64 unanswered calls above the mean, in three rotations of four | Always the shortest queue would send everything to a gateway that fails quickly. |

## What limits it

Latency grows with the product of gateways and nodes. At 37,000 to 40,000 transfers/s per node, p50 was 55 ms with 9 and 15 of them, and 89 ms with 20 and 30.
A node's tunnel carried about 20,000 packets/s in both cases, and a gateway's loop has fewer operations per frame and range. Every transfer waits twice for the slowest
of up to four leaders, so the machines that lose most time to their host set p99: of 2,500 slow calls, over half waited longest for one of five nodes.
A gateway with several loops would need a third as many machines, and so fewer frames. That was not built.

## Wrong guesses

- "The oracle or the log's range will be next." Neither showed in any run: the slow calls that waited for a commit timestamp did so for 18 ms on average.
- "Packets will saturate the nodes as batches thin out." Their number fell from 32,000/s at 200,000 transfers/s to 20,000/s at 1.2 million, because queued frames merge. They cost latency, not throughput.
- The simulation grew to 30 nodes without an error before the first real attempt collapsed. Its nodes have unlimited processors, so no move there meets an overloaded node.

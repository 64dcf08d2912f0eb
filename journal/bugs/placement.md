# Placement: schedule copysets, not ranges

## Problem

Ten years of data are 1.5 million ranges on 1,000 nodes. PD keeps every region in memory and
receives a heartbeat for each; at 1.8 million regions that delayed routing and risked running out of
memory (tikv/pd issue 5586). Placement here shares its event loop with a node's other ranges, so it
cannot afford a pause to load or walk the directory either.

## Choice

The number of distinct replica sets is bounded, at about 1,800 for 1,000 nodes. Descriptors stay in
rows, with an index by copyset, and memory holds one count per copyset. Status, the dry run and the
scheduler work on those counts and read only the descriptors that they move. Liveness and load are
reads that the leader keeps in memory, so only changes reach the log.

At 1.5 million ranges that takes 2 MiB of heap, 9 ms to open and 4 ms per scheduler run
(docs/internals/placement.md), so one group is enough. A directory in memory was not built; the estimate was
600 MB on each of five voters. Half of a run is rebuilding its input snapshot. Keeping that up to
date incrementally would save 1% of a core and give up the pure function, so it stays.

## How many copysets

`BenchmarkTenYearsOfData -nodes 99 -weeks 26`, 4,500 replicas per node, one seed, one run each. The
outcomes are deterministic. "Fatal pairs" are the pairs of nodes whose loss stops a range.

| Copysets per node: target, limit | Median repair | Fatal pairs | Their product | Copies per death | Replicas per node |
|---|---|---|---|---|---|
| 2, 4 | 107 min | 6.9% | 737 | 35,100 | 4,156 to 4,709 |
| **4, 8** | 59 min | 12.9% | 759 | 22,100 | 4,296 to 4,649 |
| 6, 12 | 45 min | 16.9% | 762 | 16,900 | 4,288 to 4,651 |
| 4, 8, with new copysets as welcome as existing ones | 56 min | 13.4% | 745 | 19,900 | 4,179 to 4,661 |

The guess was that fewer copysets are safer. They are not: the exposure to a second death is the
product of the pairs and the repair time, and it is flat. What remains is copying against peers per
node, and 4 is the middle. The last row copies 10% less, but dissolves six times as many ranges
(10,649 moves against 1,788) and balances worse.

The minimum is 9,000 copies per death: repair, then filling the replacement. The rest arises because
a repaired copyset lands whole on one node, which then holds 25% too much, and the benchmark lets
balancing spread that before the replacement joins. Those moves go to existing copysets and copy up
to three replicas each. Delaying that balancing for a few days would avoid most of it; it was not built.

## What went wrong

| Found by | Failure | Fix |
|---|---|---|
| Model, 30 nodes, repeated deaths | 20,000 moves without end: the copyset limit emptied the smallest copyset and replica balancing refilled it | Surplus copysets are marked first and receive nothing |
| Model, new cluster | The tail and the journal shifted the assignment of hash ranges by two, so some nodes held a third more of them, and the scheduler started by moving ranges | Hash ranges are assigned first, in whole partitions of the nodes |
| Simulated nodes | After placement had moved off all seeds, a restarted node never found it | Any node answers a lookup from its route cache |
| Six real nodes, 15,000 transfers/s | Leaders moved within the first second of load. After the tail rotated, two ranges were copied to balance the load. | An imbalance must last 8 s, and only a range with half a node's mean load is copied. The next run, with four tail rotations in 40 s instead of one, copied none for load. |
| Six real nodes | One operator transfer suspended leader balancing on all voters of the range; a few of them left one node at 50,000 operations/s and another at none | Only the old and the new leader are held |

## Measured on real processes

One shared 32-vCPU machine busy with other work; single runs.

| Run | Result |
|---|---|
| 6 nodes, `peak` at 15,000/s for 40 s, 16 MiB ranges: 4 tail splits and moves, 9 size splits, some inside a merchant's history | No error; p99 24 ms; longest gap 30 ms. Each new tail had moved within 0.8 s of its split, before its first key. The audit passed. |
| 6 nodes, `mixed` at 8,000/s: an empty node is filled, then another is killed and repaired | No error; p99 36 ms; longest gap 55 ms |
| 60 nodes, `mixed` at 500/s: five nodes of one rack killed | 30 ranges repaired, the last 0.5 s after the first; no error; longest gap 112 ms |

# Fewer packets from a gateway

## Problem

Between virtual machines a packet costs 30 to 67 µs, whatever its size, and a gateway flushed after every batch of its loop.
Each read and each timestamp batch also went to all three or five voters. A prototype that flushed every 2 ms cut the p99 of
600 nodes from 239 to 82 ms, but raised that of nine nodes from 91 to 113 ms. Separately, a caller waited whenever four
timestamp batches were in flight.

## Results

[Simulated](simulated-load.md) `mixed` at 25,000/s with four gateways and the protocol of seven round trips; one run of 0.4 s per
cell, without pauses. Cells are the transfers' p50 in ms, and gateway frames per transfer. "Unmerged" means that queued frames never
share a packet. Real tunnels probably lie in between: with merging, the model does not collapse at 600 nodes, and they did.

| Network | Before | Bare quorum | And 256 timestamp batches | And pacing |
|---|---|---|---|---|
| 9 nodes, 2.2 ms, 30 µs per packet | 30.7; 6.9 | 31.0; 5.4 | 30.4; 6.7 | 30.4; 6.7 |
| 9 nodes, 10 ms, free packets | 92; 3.3 | 94; 2.6 | **84**; 4.7 | 87; 4.7 |
| 24 nodes, 67 µs | 44.5; 4.4 | 43.2; 4.0 | 41.5; 5.4 | 41.9; 4.9 |
| 9 nodes, 30 µs, unmerged | 84 | **50** | 570 | **40** |
| 24 nodes, 30 µs, unmerged | 108 | **73** | 669 | **46** |
| 9 nodes, 67 µs, unmerged | 495 | 505 | 2,154 | **71** |

The third column ran with a limit of 64. Real processes on one 32-vCPU machine, before and after all three changes, in three
alternating runs of 4 s. The first pair waited most for its vCPUs.

| `mixed`: p50 in ms | Before | After |
|---|---|---|
| 3 nodes, 25,000/s, loopback | 8.5, 7.6, 7.2 | 11.1, 6.0, 6.1 |
| 9 nodes, 25,000/s, 3 ms | 74, 59, 59 | 87, 64, 56 |
| 3 nodes, 100,000/s, 3 ms | overload, 76, 80 | 90, 75, 64 |

These differences are within the noise, as expected where packets are cheap. CPU time per transfer did not change.

## Decisions

**A bare quorum** sends a fifth fewer frames. Its cost is that a read waits for one follower instead of the faster of two: up to 4% of
the p50 when 70% of a 4 ms round trip is random. A gateway with under 50 reads a second per voter still asks all. A voter that stops
costs the reads already in flight about 1.5 round trips, and later ones nothing. Also asking every voter that gets a frame anyway
added response frames and gained no time.

**The limit of four timestamp batches** cost 0.6 to 0.9 round trips under load. We took it for a protection of the oracle, but it was
also the only thing that tied a gateway's packet rate to the network: without it and without pacing, the unmerged networks collapse.

**Pacing** spaces flushes by the queueing delay above 1 ms: the latency of the newest answered confirmation, less the lowest ever seen
from its node. Where TCP merges queued frames the network paces itself, and this neither gains nor costs. What failed:

| Rule | Result |
|---|---|
| A pause per frame, proportional to a smoothed queueing delay, up to 2 ms | 47 instead of 41.5 ms on 24 nodes at 67 µs; 289 ms unmerged |
| The final rule, but on a smoothed delay | 669 ms unmerged: the queue outgrows the average, and samples then arrive more slowly |
| The final rule on the minimum of 3 or 10 ms, to ignore jitter | 51 or 77 instead of 44 ms unmerged, and no gain under jitter |
| Half the excess; a tolerance of 2 ms; of 0.5 ms | 57; 52; 44 instead of 47 ms unmerged. 1 ms is the precision of the runtime's timers. |
| At most 0.4 instead of 1 ms per frame | 283 instead of 71 ms on the slowest network |

The lowest latency is forgotten only when its node is down or unused. If a path becomes slower for good, the gateway therefore keeps
pacing, by at most that increase. The alternative, a minimum that ages, would absorb a standing queue and let it grow.

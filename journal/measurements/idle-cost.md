# The cost of an idle node

## Problem

At `timeout_scale` 1 an idle node used 6.1% of a core with 12 replicas and 6.7% with 10,000; the target
is 1%. [scale.md](scale.md) found the cause: 65 timer ticks and 165 frames a second, each of which wakes
several threads. It concluded that fewer would mean slower failure detection. That holds only if the rate
is fixed: fast detection matters while somebody waits.

## Design

- **Two rates per pair of stores.** The frame header has a pace. A pair is fast if either store is
  active, and 20 times slower otherwise. Activity is not transitive, so one busy range does not wake a
  whole cluster.
- **Three paces, not two.** With one flag, a store that goes slow must be sure that its peer has heard of
  it, or a lost frame causes an election. So a store that only follows an active peer says so, and the
  peer stays fast until that stops. Echoing the same flag would keep both fast forever.
- **The tick count follows the clock** while ticks are skipped, so timeouts in ticks keep their length.
- **What counts as activity.** "Any request" fails, because sealers and placement reports never stop:
  about 15 requests a second on three nodes. A lock does identify a client, and a rate of 40 requests a
  second from gateways covers reads. A sender's search for a leader covers a leader that went silent while idle.
- **No timer without work.** The resolver ticks only while there are locks. A router's heartbeats used
  to last 2 s after any request, so the sealer's one round a second kept them going forever. They now
  outlast the router's work only by as long as that work lasted.
- **Placement reports** are 600 ms apart instead of 200 ms, and announce that. A longer interval would
  exceed the 800 ms for which a new placement leader waits for them. An idle agent does not scan its replicas.

## Results

Three nodes and two gateways of `kalden dev`, in percent of a core per node, from the scheduler's
statistics over 15 s. The machine ran builds and tests meanwhile, which makes each wake-up dearer.

| Version | CPU | Context switches/s |
|---|---|---|
| Before | 8.0-8.6 | 1,310-1,390 |
| The design above, but every admin request, and any unfinished work at a tick, counts as activity | 3.4-4.1 | 530-630 |
| The same with 10,000 replicas | 3.7-4.1 | 520-590 |
| Without those two | 2.2-2.7 | 390-460 |
| The same with `GOMAXPROCS` 1 | 1.5-1.8 | 260-320 |

The parts of the design were not measured one by one. The first version was active most of the time:
the splitter's size checks are admin requests, and a tick that met a sealer's write in flight started 40
more ticks, each of which could meet the next.

Counting the requests of nodes was a third mistake: with 15 nodes, their reports kept the placement leader
active, at 10.7% instead of 4.3%. One thread while idle was not adopted: its gain disappeared once the loop
read its own sockets, and a compaction would have delayed the first request.

The final version, which includes that change to the loop, against `fc1ef11`, in three alternating runs of 8 s
on a 32-vCPU machine that ran only these three clusters. Each cell has the median node of each run.

| Cluster | Before | After |
|---|---|---|
| 3 nodes, 12 replicas each | 4.2, 4.7, 5.1 | 0.9, 1.1, 1.3 |
| 3 nodes, 10,000 replicas each | 4.4, 4.9, 5.5 | 1.1, 1.2, 1.8 |
| 15 nodes | 3.9, 4.3, 5.4 | 0.8, 0.9, 1.0 |

So **1% is narrowly missed** on three nodes, each of which also serves the sealers' ten requests a second, three
log writes and the placement group. The least loaded of 15 nodes used 0.4 to 0.6%. A cluster with 10,000
ranges is also not idle while placement evens out the leaders of a staggered start, two per second.

Under load, `stallbench` measured stalls of at most 337 ms for a silent oracle or merchant leader (three trials
each at 10,000/s), as before. In the simulation, a silent leader stalls a write for at most 400 ms under load and 500 ms after an idle
period (`TestSilentLeaderIsReplaced`).

## A low rate

At 1,000 `peak` transfers/s a node uses about one core, and so does a single gateway. Nothing spins. At that rate few transfers share a batch, and one by itself
takes about 37 frames: five rounds of a quorum at four frames each, and their requests and responses. A frame costs a send, a wake-up and a receive.
In a node's profile, sends take 14 to 19%, disk interrupts 19%, syncs 11%, the Go scheduler 23% and applying 6%. Frames with only a commit index are already
omitted, and followers already apply in batches.

| Option | CPU per transfer, µs: three nodes; gateway | p50, ms |
|---|---|---|
| As it is, on a quiet machine of 8 vCPUs | 3,020, 3,030, 3,060; 1,010, 1,040, 1,030 | 4.9, 5.1, 4.9 |
| The gateway's batches 2 ms apart | 2,320, 2,300, 2,300; 510, 510, 510 | 9.0, 11.9, 11.1 |
| 4 ms apart | 1,700, 1,700, 1,710; 440, 440, 430 | 24, 20, 23 |
| Nodes with `GOMAXPROCS` 1, 2, 4 and 16; one run each on a busy machine | 2,600, 3,450, 2,960, 2,760 | 6.2, 4.8, 4.2, 5.1 |

Only batching lowers the cost much, and it doubles the latency to save a quarter of a node's. None of these was adopted, so **the goal is missed**.
Applying on the loop would save 15% on a leader, but the loop must not wait for a disk.

# Scaling to a thousand nodes

Single-machine figures are from a 32-vCPU AMD EPYC virtual machine that other builds and benchmarks
shared, mostly at a load average of 40 to 100. Each is one run.

## 1,000 nodes carried 127 transfers/s

`kalden dev --nodes 1000` was ready in 21 s, but 500/s timed out. The suspects were timers, the
gateways' heartbeats, TLS set-up and the client's silence timeout. Counting sockets found the cause:

| | Before | After |
|---|---|---|
| CPU of the idle placement leader | 169% | 24% |
| Sockets of all nodes, idle | 16,900 | 14,200 |
| Sockets of all nodes after load | 184,000 | 22,300 |
| Sockets of the median node after load | 124 | 16 |

1. Every node has a connection to the placement leader. 1,000 of them take about 40 MiB, and the heap
   limit of a small node was 48 MiB, so the leader spent 84% of its CPU time collecting garbage. The
   smallest limit is now 160 MiB. An ordinary node still uses 41 MB, because `GOGC` is 50.
2. A node checks the size of its ranges through its router, which asks placement for the route. After
   10 ms without an answer the router also asked up to 32 other nodes, again and again. That is right
   for a few gateways, but 1,000 nodes opened connections to each other, which slowed placement more.
   A node's router now searches only after the directory has answered or timed out, one node at a
   time. The same rule for gateways would delay their lookups by a second while placement is down.
3. A router sent heartbeats for 2 s after each request, so that its locks are not taken for orphans.
   Nodes hold no locks, yet each sent the placement leader 20 heartbeats per 5 reports. They now send
   them only while a request is unanswered.

## Idle cost is wake-ups, not replicas

Three nodes at `timeout_scale` 1, in percent of a core per node:

| Timer slack | 12 replicas | 10,004 replicas |
|---|---|---|
| 50 µs, the kernel's default | 6.0-6.3 | 6.6-6.9 |
| 500 µs | 4.7 | 5.4 |
| 5 ms | 3.3 | 3.8 |

The guess was the scan of all replicas every 5 s. The profile has 30% in the Go scheduler, 30% in its
`sysmon` thread, which polls every 20 µs after a wake-up, and 12% in the event loop. A node has 65
timer ticks a second and writes about 165 frames. Getting under 1% needs five times fewer of both, and
so slower failure detection; that was not done. `dev` raises the timer slack with `timeout_scale`.

With 10,000 ranges `dev` was not ready after 90 s: a node reported 32 descriptors at a time, a limit
meant for 1,000 nodes. Placement now tells each node its share of 2,000, and it takes 7 s.

After the fixes, 500/s still timed out on 16 of the cores while compilers ran there: the few busy
processes get the same share of a saturated machine as each idle one. On all 32 cores, with timer
slack, the run through all faults had no error. The client's silence timeout needed no change.

## Thousands of active ranges

With 3,000 active ranges, three nodes carry 8,400 transfers/s. The event loop has 58% of a node's
profile: stepping Raft messages 20%, `Ready` 15%, ticks 6%. Applying has 15% and the garbage collector
14%; much of it is cache misses (`findMember`, a scan of three pointers, has 4%). No part is large
enough to give the factor of three that 25,000/s needs. That takes several loops per node, or fewer
entries per transfer; neither was built.

## Latency on separate machines

[docs/deployment.md](../docs/deployment.md) describes the machines. With a 2.6 ms round trip p50 was
35 to 100 ms. Two guesses, switched while the same 24 nodes carried 100,000/s, for 8 s each:

| Change | p50, p99 (ms) | CPU of the median node |
|---|---|---|
| None (BBR, the kernel's default there) | 56, 110 | 158% |
| CUBIC, in case pacing delays bursts | 56, 110 | 155% |
| CUBIC, and at least 1 ms between a loop's batches, for fewer packets | 68, 110 | 128% |
| The same with 2 ms | 91, 162 | 120% |
| The same with 4 ms | 110, 162 | 98% |

Clusters of 3, 6 and 12 nodes agreed, so neither is in the product. The latency is the number of
hops: a millisecond in each loop adds 12 ms.

## One tail got worse with more gateways

With one tail, 6 nodes and 3 gateways served 160,000/s, 12 and 5 reached 96,000/s, and 24 and 6 only
60,000/s. The first guess was the tunnel's cost per packet. On 600 nodes the tail's leader then sent
116 MiB/s for 33,000 records/s, three times too much: once a sealing round took over a second, every
standby gateway scanned the same backlog. Rounds now end after 375 ms, and a standby takes over with
its first page. Restarting the gateways with that change raised the rate of account openings from
36,000 to 68,000/s, and the leader sent 33 MiB/s.

The clusters of 12 and 24 nodes with one tail were not measured again, so it is not confirmed that the
same cause slowed them.

## Later

Three findings on 582 nodes led to changes that were not measured at that size again. One run began with 90 s of
high latency and refusals, and one range took 33 s longer to repair than the others: see
[healing-under-load.md](healing-under-load.md). Calls were refused after a gateway was killed: see
[admission-control.md](admission-control.md#a-wider-window-and-refusals-in-the-client).

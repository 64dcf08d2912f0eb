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

[docs/operations/deployment.md](../../docs/operations/deployment.md) describes the machines. With a 2.6 ms round trip p50 was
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
[healing-under-load.md](../decisions/healing-under-load.md). Calls were refused after a gateway was killed: see
[admission-control.md](../decisions/admission-control.md#a-wider-window-and-refusals-in-the-client).

# The second measurement on separate machines

[docs/operations/deployment.md](../../docs/operations/deployment.md) has the results. The scale-out used `6fe1b32`, the bank's cluster `cfedefc`, and
the last run on 24 nodes `e2b65ec`. The figures below are single runs.

## The merchant stopped 24 nodes

12 nodes reached 594,000/s, and 24 only 663,000/s with half-idle machines. At 1,000,000/s throughput fell to 500,000/s and
1.4 million locks piled up. One node then answered nothing for 20 s after the load had ended, and used one to two cores.

It had the most operations, so it probably led the merchant, which gets 12% of all transfers. No profile covers those 20 s.
`addEntry` inserted each commit into a sorted slice. The number of
entries that a late commit shifts is the rate times the delay, and the delay grows with the queue, so overload fed itself. At
800,000/s the function already had 1.1 s of a 10 s profile, on the range's only thread.

| Option | Decision |
|---|---|
| Buffer late entries and merge them in batches | The latest commit releases the oldest lock, which forces a merge at once. Not built. |
| A gap buffer | Fast for one gateway's batch, still quadratic in random order. Not built. |
| Move the later entries to a B-tree, until they are numbered or read | Chosen. Nothing commits below such an entry, so only a flush brings one back early. |

| `BenchmarkCommitsInRandomOrder`, µs per commit, on a busy machine | 300 locks | 3,000 | 30,000 | 300,000 |
|---|---|---|---|---|
| Slice | 0.8 | 2.0 | 11 | 255 |
| B-tree beyond 128 shifted entries | 1.2 | 2.1 | 2.2 | 3.6 |

Afterwards 24 nodes carried 907,000/s, and no lock was left a second after the load. That is not this change's gain alone: the
machines were others, the next fix was in, and the first run had the merchant on one of its slowest machines.

## Tails shared a leader

In one run of three nodes, one led 11 of 18 ranges and sent 104 MiB/s, the median node 17; that run reached 157,000/s, and a
better balanced one 193,000/s. Leader balancing skipped active tails, which is right for one tail only. Three tails that split
together also all went to the same node, because a new tail has no load for 2 s. The scheduler now spreads them. Its tests show the
spread; the gain in throughput was not measured.

## The audit did not get faster with the cluster

It read one page at a time. Rows are records, accounts and entries.

| Cluster | Readers | Rows per second |
|---|---|---|
| 12 nodes on 16 vCPUs, 2 million accounts | 1 | 156,000 |
| The same | 16: segments of the account table, neighbouring pages of the log | 614,000 |
| 144 nodes on separate machines | 48, the same way | 310,000 |
| 600 nodes on separate machines | 64, in distant parts of the log | 405,000 |

Neighbouring pages are in one range, hence the last change; its own gain was not measured, and neither was what limits 600 nodes.
One reader stays the default, because its effect on transfers is the one that has been measured.

## Wrong guesses

- "The sealer needs more pages in flight." While accounts were opened on 600 nodes it sealed 20,000 to 40,000 records/s. The gateways were
  restarted with 24 concurrent pages instead of 8, and with intervals that read on until they are complete. It then sealed 105,000/s on
  average, but the old code had reached 75,000/s just before, once it had left the active tail. The change was not kept.
- "Five vCPUs are enough for the bank's machines." The host showed the median machine 81% busy, and p50 rose from about 100 ms on
  8 vCPUs to 160 ms, although the code was faster. The echo from the gateways' machines took 20 ms.
- The test script stopped the nodes of one round before its generators had verified, so that round was repeated.

## Still open

- A gateway with 600 peers sends about one packet per operation, which a tunnel cannot carry quickly. Batching needs fewer peers or a delay.
- A rack's return cost 31,745 transfers. The scheduler had moved 42 leaders off overloaded nodes, yet gave a new tail to a node that
  had slowed the tail a minute earlier. It had been killed and restarted in between. See [failover-under-load.md](failover-under-load.md#the-rack-that-returned).
- With many tails the sealer was the first limit. Its [redesign](../decisions/sealer-speed.md) was [measured](scale-out.md) later.

# Three sites at the target rate

## Question

Do three sites 2 ms apart carry 60,000 transfers/s of `app` at a p99 of 50 ms with six voters, through the loss of two voters or of the leading site?

One machine of 32 vCPUs cannot answer that. With six nodes and sites 2 ms apart, 40,000/s took 532 µs per transfer, which is 21 vCPUs, and had a p99 of 66 ms with no failed call.
Without the distance, 60,000/s took 411 µs, or 25 vCPUs, at a p99 of 72 ms, and 4,066 reads failed. Each was one run of 16 s, under a profiler.

## Size of the cluster

Leading costs an estimated 110 µs per transfer, or 6.6 vCPUs, and one site leads all ranges. One copyset has only two nodes there, of at most 8 vCPUs, which also run the network's tunnels.
Two copysets need 18 nodes. The third site never leads, so its nodes have 4 vCPUs and it has no gateway. The others have three gateways of 8 vCPUs each.
Three load generators and the backup's writer have machines of their own.

## First cluster

The build was `e5194371` with the [rule for ordinary reads](../decisions/reads-beside-transfers.md#a-surge-that-never-ended). Nodes had `memory_mib` 1024 and, for their disks of 8 GiB, `max_range_mib` 512. The page cache was not limited.
The least round trip between any two machines was 3 ms, so no delay was added. The machines lost 0 to 51% of their CPU time to their hosts. At 700 transfers/s, p50 was already 30 ms and p99 47 to 58 ms.
Each of three generators ran `kalden bench --workload app --accounts 66667 --shared-merchant shop --rate 20000 --ramp 10s --duration 600s`.

| Measure | Result |
|---|---|
| Transfers over 600 s, faults included | 60,000/s; p50 48 ms, p99 160 to 167 ms. None failed, and all 200,000 balances were verified. |
| Reads | 183,000/s; p99 182 to 192 ms. 27,563 failed, the first of each generator as overloaded. |
| Two voters killed, one of them the leader of the oracle and of a copyset | The slowest transfer of one generator took 666 ms. All ranges were healthy within 40 s of the restart. |
| The leading site cut off for 35 s | New leaders after 0.4 s; the slowest transfers took 1,257 to 1,564 ms |
| A power cut with unsynced writes dropped, and one hot leader dead, in a further run at 60,000/s | Transfers resumed 2.2 s after the start, and the one generator whose report was read verified its balances. 61,000 of its transfers were refused as overloaded. |
| History after that power cut | Five ranges waited for the dead node until `replace_after`. Pages that needed them held the read stream for their timeout of 30 s, so 1.5 million reads of that generator failed. |
| The backup | It fell behind by up to 8 min 45 s. |
| The audit | It was stopped after 150 s, while it waited for those five ranges. |

What it showed, and what changed:

- **One node of each copyset led all its ranges,** on 3.3 cores, while its neighbour in the site used one. The rule for one leader counted a page as one operation, although only the leader pays for it. Pages now count as reads of the leader.
- **One gateway refused 470,000 reads in seven surges.** It had taken a third fewer transfers than the others. The likely cause is that the Go client sends a slow gateway few transfers, but under a backlog an equal share of reads. The rule for ordinary reads now compares with the busiest gateway.
- **A standby gateway started with the least window,** 512 calls. In the model, a backlog of 0.3 s at 20,000/s and a latency of 50 ms took 331 ms; with the window of the busiest gateway it takes under 150 ms.
- **The backup's writer could not keep up.**
- The timeline of the benchmark omitted failed reads, so their time is unknown. It now counts them.

## Second cluster

The question is whether those changes end the failed reads, the backup's lag and the transfers over 1 s, with the page cache limited too, and whether the audit then passes. The cluster has the same size.

A first attempt was lost with its logs. In the second, nodes had `memory_mib` 512 inside a memory limit of 640 MiB, and ended with 1.1 to 4.2 GiB of data each.
The least round trip was 2 ms, and the machines lost 0 to 57% of their CPU time. At 6,000 transfers/s, p99 was already 84 to 139 ms. **The run missed the target by far.**

| Measure | Result |
|---|---|
| The first 150 s | 60,000/s and no failed call. In intervals of 10 s, one generator had a p50 of 52 to 135 ms and a p99 of 95 to 461 ms. |
| Two voters killed at 92 s, among them the oracle's leader | That generator's slowest transfer took 278 ms. The repair ended after 36 s. |
| From 150 s on | Reads timed out, and then transfers too. The cluster did not recover while the load lasted. |
| All 600 s | 47,300 transfers/s, p50 170 to 251 ms, p99 at the timeout of 5 s. 61.5 million calls failed, mostly reads. |
| The leading site cut off for 35 s, during that overload | The longest gap between two commits in the whole run was 185 to 225 ms. |
| Correctness | All 200,000 balances, 37 million statement entries and the evidence of 240,000 transfers were verified. |
| Memory | Eight nodes warned that `memory_mib` was too small, and the kernel killed two at the limit. |
| The backup | It copied about half of the records per second that the cluster sealed. |
| The audit | It had read 35 million rows in 180 s, mostly beside further load, when the cluster was shut down. It gives no verdict. |

A second load of 40 s on the same data held 60,000/s at a p99 of 476 ms, with 20,627 failed calls in one generator. A third of 100 s, beside the audit, collapsed as the first had.
Its profiles show heaps of 270 to 470 MiB, and 19% of the nodes' CPU time in the garbage collector's workers. The busiest node used 4.6 cores, and 139 MiB of its heap were received frames.
The caches had shrunk, and nodes read up to 3,400 blocks/s from their disks. The likely chain is that a page that misses the cache slows its node, whose queued requests then
displace more of the cache. That is a reading of profiles, not an experiment: the limit on memory, the starved processors and the ranges that moved at 130 to 190 s were not varied separately.

So 512 MiB, the documented least `memory_mib`, is too little for a hot node at this rate, and whether larger nodes reach the target with ten times their memory is still open.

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

The build was `e5194371` with the [rule for ordinary reads](reads-beside-transfers.md#a-surge-that-never-ended). Nodes had `memory_mib` 1024 and, for their disks of 8 GiB, `max_range_mib` 512. The page cache was not limited.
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

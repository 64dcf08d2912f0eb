# Where the time goes at full size

**Questions.** One machine can neither hold 180 million accounts beyond its memory nor carry 60,000 transfers/s with their reads on six voters, and loopback has no pauses of other machines.

1. Which step of a transfer and of a page takes the time in `bank` at full size, for the typical call and for the slowest 1%, and how far is that from the `floor`?
2. Does a gateway beside the leader shorten a transfer on separate machines, against d6ad2008 on the same machines?
3. Do the search index, the feed and a new backup keep up on that ledger?
4. Does placement settle, and what do a cold start, an overload of reads and the loss of a leader or a rack cost?

The smallest cluster with three hot copysets has 27 nodes.

**Answers.** With 8 GiB per node, `bank` holds 60,000/s without a failed call, at 1.5 times the floor's p50 and 1.8 times its p99. **With 1 GiB and no page cache it collapses.**
The readers of the log keep up. The colocated layout saves five machines, but no clear latency, and placement does not settle.
The [manual](../../docs/reference/full-size.md) has the method and each run. The build was c4f21013, and 03d225d2 for the young ledger. The test took 42 minutes and 186 core-hours.

## The time beside the limit

| At 60,000/s | Measured | Limit | How the limit was counted |
|---|---|---|---|
| Transfer: p50; p99 | 55; 128 ms | 37; 71 ms | Five probed round trips with the same fan-out and quorums, in the same run. Probes wait for a processor too, so the true limit is lower. |
| CPU time per transfer with its reads | 693 + 198 µs | 83 µs | Unit costs of encoding, signing, six replicas' applying, TLS, one page, and 39 frames and 12 syncs per 128 transfers |
| Disk writes per transfer | 10.3 KB at 25,000/s; 5.9 at 120,000/s | | The run at 60,000/s has no figure: see the mistakes below. |

| Step, in the gateway | Half had finished, ms | 90% | 99% | Median in the slowest 1% of the calls |
|---|---|---|---|---|
| **Transfer:** cohort | 4.0 | 6.5 | 12 | 6 |
| All locks, in parallel | 22.1 | 36.0 | 62 | 55 |
| of which the request; the accounts; the evidence | 15.2; 20.5; 9.4 | 27; 33; 17 | 44; 57; 36 | 37; 40; 23 |
| Commit timestamp, beyond the locks | 0.9 | 11.5 | 24 | 19 |
| Commit of the primary | 15.5 | 27.1 | 44 | 40 |
| Response | 1.1 | 4.1 | 11 | 4 |
| Total; the client adds 7 at the median | 47.6 | 73.5 | 114 | 132 |
| **Page:** cohort | 4.1 | 6.7 | 12 | 5 |
| Read timestamp | 11.7 | 19.1 | 31 | 14 |
| Hot read, beyond the timestamp | 0 | 11.7 | 79 | 92 |
| Archive read | 8.9 | 16.8 | 30 | 0 |
| Total | 29.3 | 49.8 | 102 | 117 |

| Machines | Computing and sending, on disk, idle, withheld (%) | Busy cores: median, 90%, most |
|---|---|---|
| 9 with a node and a gateway | 57, 1, 31, 11 | 4.5, 4.7, 4.7 |
| 18 with a node | 29, 2, 58, 11 | 2.7, 3.0, 3.1 |
| 4 generators | 30, 0, 60, 10 | 2.2, 3.0, 3.0 |

Kalden used 53 of the servers' 88 busy cores. The rest is mostly the tunnel, which was not measured separately. In a leader's profile, rounds took 26% of the time, reads outside them 18%, sending frames 8% and the log 6%.

**Why the last were last.**

- Transfers mostly wait, for two Raft rounds of 15 to 20 ms each. The request's round needs no network to reach its leader, yet is slower than the evidence's on a cold node. So the busy machines' queues, and not the hops, set the time.
- One colocated machine caused 39% of the slowest 1% of the transfers, in all its steps. It carried no more work than the others.
- The merchant's leader caused 76% of the slowest 1% of the pages. Its reads have a median of 86 ms, against 27 to 38, and 229 against 58 to 77 at 120,000/s.
- All 18 hot members led, because the accounts' disk reads exceeded the nine gateways' share. Half of the account locks thus went to a machine without a gateway.
- Placement held 12 to 76 elections a minute, against 20 to 80 before.

## Beyond memory

With `memory_mib` 1,024 and the page cache dropped every 2 s, the nodes made 7 disk reads per transfer, and 3.1 per page. At 60,000/s, 72% of the reads and 23% of the transfers failed, with 168 elections in 45 s.
Transfers waited for their accounts' locks (87 ms at the median, 1.5 s at p99) although the machines were on disk for only 5 to 8% of the time. The cause is not established.
The candidates are the latency of serial reads of accounts in the round, the indexes and filters that the drop evicts too, and leaders that move to colder caches.

## Against d6ad2008

`app` on 200,000 accounts at 60,000/s, alternately on the same machines, for 27 s after 15 s of warm-up. d6ad2008 had five further machines as gateways. No call failed.

| Release | p50, ms | p99, ms | CPU of nodes + gateways, µs | Disk, KB | Elections | Lag of the index: p99, s |
|---|---|---|---|---|---|---|
| d6ad2008 | 45, 49, 51 | 142, 127, 143 | 738, 768, 766 | 10.1, 7.8, 7.3 | 34, 18, 31 | Over 36 in all |
| Colocated | 53, 37, **67** | 109, 69, **218** | 796, 755, 697 | 9.4, 6.7, 6.1 | 22, 14, 8 | 1.7, 2.3, 2.1 |

The medians of p99 are 142 and 109 ms, but the ranges overlap: in the worst run, the hosts withheld 20% of the colocated machines' time. A machine that both leads and coordinates is busier, and so suffers more from that.
The expected halving did not happen. The gateways take 184 to 204 µs instead of 145 to 149, probably because nine gateways form smaller cohorts than five.

## Next

1. Find why transfers fail beyond memory while the disks are mostly idle.
2. Give the colocated machines less to do: 18 gateways, and a lower fixed cost per frame.
3. Shorten the merchant's reads, and keep the number of leaders constant for longer.

## Mistakes

- The first runs counted a process's `write_bytes`, which gave 245 KB per transfer. The disks' own counters gave 6 to 10.
- A repetition at 60,000/s missed its start time, so that row has one run, and a warm-up run just after a restart: 60 and 220 ms.
- The backup of this ledger needs about 95 GB, and a machine had 24. Its lag at full size is not measured.

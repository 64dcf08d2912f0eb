# Separate machines with three voters

These runs precede six voters and stored entry details. [Deployment](../../docs/operations/deployment.md#the-banks-cluster) summarizes them.

## Test machines

"Separate machines" are AMD EPYC virtual machines with 4 GiB per vCPU. Their speed varies by up to a factor of two, and they lost 6 to 27% of
their CPU time to the host. Their network is a user-space tunnel, which takes a whole core of a busy machine. The median round trip
of a UDP echo was 1.9 to 2.5 ms when idle, with a p99 of 5 to 7 ms, and 2.3 to 4.8 ms at 25,000 transfers/s.

Unless stated, servers have 4 vCPUs, and four gateways and the load generator each have a machine of 8. All settings are those that `kalden init` writes.
Every run ends by verifying the balances and a sample of the evidence.

## The bank's cluster

```sh
kalden bench --cluster bank/clients/admin/cluster.json --entry-details=false --rate 25000 --duration 5m --warmup 3s
```

`mixed` at 25,000/s over a million accounts, one run of five minutes each, through archive passes. Its statement pages have `amounts_only`. No call failed.
The goal is a p99 of 50 ms, and for each size 1.15 times the 26 and 57 ms that nine nodes had at `65f40c8`; misses are bold.
Set A of nine machines had three gateways and a median round trip of 1.7 to 2.6 ms, and set B four and 1.8 to 2.7 ms.

| Nodes | Machines | Commit | Transfers: p50, p99 (ms) | Reads | p99 per 30 s |
|---|---|---|---|---|---|
| 9 | Set A | `bfd9a3f`, the previous release | 30, 66 | 14, 71 | |
| 9 | Set A | `ec1095d` | 16, 36 | 8.6, 31 | |
| 9 | Set B | `bfd9a3f` | 34, 81 | 15, 88 | 59 to 101 |
| 9 | Set B | `2965e89` | 23, **54** | 12, 50 | 35 to 68 |
| 30 | 30 | `65f40c8` | 24, 45 | 12, 45 | 39 to 49 |
| 75 | 75 | `65f40c8` | 30, **72** | 15, **75** | 48 to 91 |
| 600 | 75 | `d23faf4` | 28, **95** | 14, **64** | 41 to 67, and once 1,230 |

From 15 nodes on, transfers write to twelve nodes whatever the size, so the differences are mostly those of the machines that these nodes drew.
In the one slow interval, the tail's three machines lost contact for about 2 s, and its leader measured a round trip of 105 ms.

The goal is also 0.6 times the previous release, each with its own client. The five-minute runs give 0.54 for transfers on set A, and **0.66** on set B.
For the p50 of reads they give **0.62** and **0.78**, and for their p99 0.44 and 0.57. Shorter alternating runs follow, as p50/p99 in ms.

| Load | Transfers | `bfd9a3f` | Reads | `bfd9a3f` |
|---|---|---|---|---|
| Set B, 25,000/s for 20 s | 23/43, 19/35, 21/38 | 37/86, 39/108, 44/120 | 12/36, 10/32, 10/35 | 17/125, 17/126, 20/136 |
| Set B, 50,000/s for 12 s | 23/44, 25/**59**, 23/44 | 44/132, 47/95, 41/115 | 14/39, 15/**53**, 13/39 | 22/225, 25/103, 20/139 |
| Set A, 50,000/s for 120 s | 23/48 | 41/131 | 14/47 | 21/188 |

Two kinds of work read records at random, and **miss the goal** on set A at 25,000/s. No call failed in these runs.

| Work | Seconds | Transfers: p50, p99 (ms) | Note |
|---|---|---|---|
| Statement pages without `amounts_only` (the default of `kalden bench`), through two gateways | 100 | 23, **69** | The pages had 23 and **1,160** |
| The first [state root](../../docs/reference/statement-proofs.md#publication) of a ledger of 70 million transfers | 60 | 30, **76** | Later roots, one a day, read only new entries |

The round trips are about half of a transfer's time, and no other step exceeds 1 ms ([account](latency-account.md)). Part of the gain needs the
Go client's [choice of a gateway](../../docs/guides/client.md#choice-of-a-gateway). Three nodes at 25,000/s had a p50 of 33 to 39 ms and a p99 of 93 to 155 ms at commit `904d64d`.

Faults on the 600 nodes, in one run at 25,000/s with 20,000 accounts. No call failed, the longest time without an acknowledgement was 261 ms, and the slowest transfer took 418 ms.

| Fault | Highest p99 of one second (ms) |
|---|---|
| Oracle's leader killed; paused | 82; 255 |
| Tail's leader killed; paused; tail split | 60; 348; 49 |
| Gateway killed; paused | 189; 175 |
| A rack cut off for 14 s; its return | 269; 110 |
| A machine with a hot leader and seven other nodes destroyed | 328 |

The same cluster then went from idle to 100,000/s in one step. No call failed, and sealing was 1.2 s behind at the end. p99 per 5 s reached 480 ms,
and was **118 to 159 ms** after 30 s, against a goal of 114.

## Scale-out

32 nodes of 8 vCPUs, 20 gateways of 4 and four load generators, each on a [separate machine](#test-machines), with default settings. Each generator ran:

```sh
kalden bench --cluster cluster.json --workload uniform --accounts 250000 --rate 300000 --ramp 170s --warmup 10s --duration 120s
```

The new cluster grew by itself, to 30 hot nodes and 30 tails. The rows are consecutive single runs, with the latency of the slowest generator.
The goal was 1.2 million/s with a sealing lag under 5 s and a p99 of 100 ms. **No run met that p99.**

| Workload | Transfers/s | Seconds | p50, p99 (ms) | Highest sealing lag | Verified |
|---|---|---|---|---|---|
| `uniform` | 1,200,000 | 120 | 104, **207** | 2.1 s | All balances, and 40,000 of 258 million records |
| `peak`, with one merchant for all generators | 1,200,000 | 15 | 109, **272** | 2.1 s | The same samples, and the merchant's statement |
| `uniform`, through ten gateways | 550,000 | 120 | 61, **120** | 1.7 s | Each balance and the samples, [but not their sum](scale-out.md#final-runs) |

No call failed in these periods. On the ramp, the first tail was overloaded for about 8 s before others were added: **322,000 calls were refused**, and the lag reached 6 s.
That run precedes the forecast of the record rate, which has been tested only in a model. Ahead of a load that rises this quickly, [set the tail count](../../docs/guides/evidence.md#tails) to the number of nodes, which also spreads the other ranges.

| Limit | Reached at | Remedy |
|---|---|---|
| Latency | It grows with the number of gateways times that of nodes, and the slowest machines set p99 | Fewer and faster machines |
| A node | Not reached at 40,000 transfers/s per node, with 4.4 of 8 vCPUs busy and 100 MiB/s of disk writes | More nodes |
| One tail | 190,000 to 270,000/s | [More tails](../../docs/guides/evidence.md#tails), one per node; they are added automatically |
| One gateway | About 100,000/s without [shards](../../docs/internals/architecture.md#threads), because one thread admits and routes its transfers. Latency rises from 60,000/s. | More gateways |
| The sealer | Not reached at 1.2 million/s. Beyond its limit the lag grows, and transfers continue. | 40 bytes per transfer of link capacity on each gateway |
| One account | Not reached at 144,000 credits/s; its range has one thread | |
| The oracle | Not reached at 2.4 million timestamps/s | |

## 180 million accounts

15 nodes, 4 gateways and one load generator, each on a [separate machine](#test-machines) of 8 vCPUs with 23 GiB of free disk space and a read-ahead of 128 KiB. A cgroup limited each
node to 1,536 MiB, page cache included. The nodes held **5.0 to 6.8 times** that at the start of the transfers, and 6.9 to 9.6 times at their end.
Settings: `memory_mib` 1280, `max_range_mib` 1024 for the small disks, `replace_after` 20 s, and `node_operation_rate` 500,000, so that the opening would not enlarge the hot set.

```sh
kalden bench --namespace bank --accounts 180000000 --workload mixed --entry-details=false --rate 25000 --duration 480s --balance-sample 50000 --evidence-sample 5000
```

Opening and funding the accounts took 1,053 s: **171,000 a second**, against a goal of 200,000. The first 130 million came at 197,000 a second.
That was with `memory_mib` 1536 under a limit of 2,048 MiB, at a round trip of 5 ms, and before [later changes](old-ledger.md).

The runs at 25,000 transfers/s followed each other at `00a09a9` with the change of `d23faf4`, and a median round trip of 3.4 to 5.4 ms. The young ledger had a million accounts,
and ran on the same machines between the second and third run, at 3.9 ms, while checksums of the old one took up to a core of each. Each row is one run, and verified its samples. Statement pages had `amounts_only`.

| Workload | Ledger | Seconds | p50, p99 (ms) | Reads: p50, p99 | p99 against the young ledger |
|---|---|---|---|---|---|
| `mixed` | Young | 30 | 22, 39 | 12, 36 | |
| `uniform` | Young | 30 | 20, 36 | | |
| `uniform` | Old, 30 s after a restart of all nodes | 60 | 43, 216 | | 5.9 |
| `mixed` | Old | 120 | 31, 73 | 17, 82 | 1.9 |
| `mixed` | Old, with a node's death and rebuild | 480 | 33, 70 | 17, 75 | 1.8 |
| `uniform` | Old | 480 | 30, 105 | | 2.9 |
| `mixed` | Old | 300 | 28, 52 | 15, 53 | 1.35 |
| `uniform` | Old | 360 | 29, 76 | | 2.1 |

**The goal was 1.25 times the young ledger's p99, and no run met it.** The 480 s of `uniform` include a disturbance of the network, with round trips of 46 to 66 ms on three nodes; their median p99 per 10 s was 59 ms.

- These disks serve 7,000 to 41,000 random reads a second. `uniform` saturated them while each copyset had one leader, and 65,625 calls of the first run's
  warm-up failed before placement had spread the leaders. No other call of these 30 minutes failed.
- The archive kept up, with 9 request ranges and 9 to 12 account ranges, which split at `max_range_mib`. No node's resident memory exceeded 1,153 MiB.
- `uniform` wrote 8.1 KB per transfer to the devices of all nodes, at this rate of small batches, with merges and balancing.

| Destroyed under `mixed`: a hot leader with 15 replicas of 9.3 GiB | |
|---|---|
| Longest time without an acknowledgement; highest p99 of 10 s | 100 ms; 280 ms |
| Three copies of its account and request ranges, 2.5 GiB | After 92 s |
| Three copies of all, including `replace_after` | After 245 s: **39 MiB/s**, to four nodes that all served transfers |

Afterwards `kalden audit --concurrency 128 --rate 100000000 --timeout 120s` passed in 872 s: 234 million records, 180 million accounts,
287 million entries and all 253 replicas.

### With the current read path

That run precedes the [present handling of cache misses](../../docs/internals/storage.md#accounts-beyond-the-cache), which was measured with 48 million accounts on nine nodes and two gateways of 6 vCPUs.
`memory_mib` was 640, under a limit of 768 MiB, and the nodes held 5 to 9 times that. Each cell is the p50 and p99 of one run of 20 to 40 s at 25,000/s, in ms.

| Load | `f721b90` | `58a1c0c` | Young ledger at `58a1c0c` |
|---|---|---|---|
| `uniform`, 12 s after a restart of all nodes | 39, 1,038 | 27, 48 | 27, 53 |
| `uniform`, two minutes later | | 25, 46 | |

At other times the young ledger's p99 under `uniform` was as low as 31 ms.

`mixed` with `amounts_only`, whose statements read the archive, ran on another such ledger, with 5 to 8 times the limit per node and gateways of 5 vCPUs. Each run had one tail, and lasted 30 s from half a minute after a restart of all nodes.

| `mixed` | Old ledger: p99 of transfers; of statements (ms) | Young ledger |
|---|---|---|
| 25,000/s, three alternating runs | 42, 42, 54; 38, 43, 49 | 34, 61, 47; 32, 54, 43 |
| 50,000/s, one run | 313; 239 | |

No call failed, and no node exceeded 571 MiB. Each pair of runs is within 1.25 times, but the machines' noise is as large as that. Neither ledger was audited.

## Ten times the history

Three separate machines of 8 vCPUs held one ledger of 44 million transfers and one of 4 million, at `3609b58`. The gateway shared a machine with the load generator. Runs of `uniform` alternated.

| | 4 million | 44 million |
|---|---|---|
| p99 at 25,000/s for 20 s, ms | 102; 45; 51 | 51; 60; 41 |
| Node CPU time per transfer in those runs, µs | 141; 146; 155 | 157; 211; 146 |
| Transfers/s when offered 160,000 for 8 s | 94,000; 98,000; 95,000 | 121,000; 77,000; 77,000 |

The goal is a difference of at most 10%. The medians meet it for p99 and CPU time, and **miss it for throughput, by 19%**; single runs vary by more.
While the larger ledger grew at 80,000/s, a transfer took 93 µs of node CPU time up to 8 million, and 103 to 112 µs from there on.

## 1,000 nodes on one machine

Three runs of `kalden dev --nodes 1000` at `e31a8cb`, on an otherwise idle 32-vCPU AMD EPYC virtual machine with 128 GiB and one
disk, on loopback. `dev` chose `timeout_scale` 21, so a silent node counts as down after 6 s.

| | |
|---|---|
| Ready | 15 to 17 s |
| `kalden bench --entry-details=false --rate 10000 --duration 9s --accounts 50000` | No error; p50 10 to 12 ms, **p99 22 to 23 ms**, reads too; balances and sampled evidence verified |
| The median node afterwards | 41 MB resident, 3 sockets |
| The busiest node | 94 MB, 80 sockets |
| `kalden bench --entry-details=false --rate 10000 --duration 20s --accounts 200000`, once at `b0c50f6` | Ready after 18 s. No error; p50 15 ms, **p99 28 ms**, reads too |

Faults, in one run at `e2b65ec` with `--replace-after 20s`, ranges on all nodes and 500 transfers/s of `peak`, without an error:

| | |
|---|---|
| Longest time without an acknowledgement | Oracle's leader killed: **231 ms**. Gateway killed: **171 ms**. A whole rack killed: 180 ms. At most 104 ms for ten nodes of that rack killed earlier, and for a split of the tail and a move of its leader. |
| Three copies restored after the ten nodes | 31 s, including `replace_after` |
| `kalden audit --concurrency 16 --timeout 30s`, with the rack down | Passed in 24 s: 69,030 records and 2,005 ranges. The 2,007 of 6,019 replicas that were down were not compared. |

## Many ranges on one node

Three nodes and two gateways on one 32-vCPU machine, at `timeout_scale` 1.

| Per node | Result |
|---|---|
| 10,000 idle, empty replicas (`kalden dev --ranges 5000`) | **1.1 to 1.8% of a core**, against 0.9 to 1.3% with 12 replicas; 550 MB |
| Restart with them | Joined after 0.6 s; every range has three healthy replicas after 1.1 s |
| 3,000 active replicas | 25,000 transfers/s at a p99 of 30 ms (commit `4af2c1a`) on 4.7 cores, with three gateways; [stalls after a kill](earlier-stalls.md#disks-locks-and-splits) |

An [idle store](../../docs/internals/replication.md#failure-detection-and-elections) sends a heartbeat per peer and second. Most of
the remaining cost is the gateways' sealing and the reports to placement; the median of 15 nodes uses 0.8 to 1.0%.

With thousands of active ranges nearly every lock and primary commit is a Raft entry of its own, and a transfer costs about
eight times as much CPU on the nodes as with a few ranges. A node then uses up to
[eight threads](../../docs/internals/replication.md#threads) for Raft, so give it 16 CPUs. With default settings the
[archive](../../docs/internals/archive.md) keeps active ranges few; a cluster that `bfd9a3f` created keeps those that it had: two per node, and those of its splits.
The 1,200 of 600 nodes cost 1.2 to 1.3 times the nodes' CPU time and 1.3 to 1.5 times the p99, in two pairs of runs at 10,000/s on 15 nodes of one busy machine.
A [backup and restore](../../docs/operations/backup.md) replaces them by a few.

## Rebuilding cold ranges

In one run under `uniform` at 25,000/s, 12.7 GiB in 36 ranges were rebuilt in 83 to 106 s, on nine cold nodes that shared three separate machines.
That is 41 to 52 MiB/s per machine. No call failed, and p99 was 64 ms.

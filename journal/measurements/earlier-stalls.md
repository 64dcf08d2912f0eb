# Stalls measured on earlier commits

These figures were not measured again. [Failures](../../docs/operations/failures.md#measured-stalls) has the method and the current ones.
A silent node or gateway was then noticed after 300 ms.

The whole cluster and the client shared one AMD EPYC virtual machine, with `--memory-mib 1500 --node-cpus 4 --gateway-cpus 4`
and data on tmpfs unless a row says otherwise. The commit is `e2b65ec` unless a section or a row names another.
Pairs are the median and the worst of ten trials, and misses are bold.

- **Shared:** 16 of its 32 vCPUs, with other work on the rest and on the disk.
- **Quiet:** all 32 vCPUs, with memory that was touched once beforehand.

On nine separate machines, one commit had an unexplained stall of **605 ms** after a kill of the merchant's leader ([details](../decisions/healing-under-load.md#separate-machines)).

## Disks, locks and splits

On the shared machine, at commit `b21e294`. No call failed.

| Scenario | Figure | Target (ms) | Measured (ms) | Worst `p99_recovery_ms` |
|---|---|---|---|---|
| `tail-disk-stalled` (on disk) | stall | 1,500 | 303, 327 | 500 |
| `merchant-disk-stalled` (on disk) | merchant stall | 1,500 | 296, 341 | 1,000 |
| `orphan-locks-killed` | merchant stall; lock resolution | 100; 300 | 17, 34; 63, 79 | 500 |
| `orphan-locks-silent` | merchant stall; lock resolution | 100; 1,000 | 13, 19; 327, 344 | 0 |
| `tail-split-commanded` | stall | 100 | 7, 9 | 0 |
| `tail-split-automatic` | stall | 100 | 8, 11 | 0 |

- In `orphan-locks-*`, a gateway's core inside the benchmark holds all locks of 2,500 transfers, 250 of them on
  the merchant and 500 committed at the primary. It then closes its connections or stops its event loop.
  `gateway-*` signal a real gateway under the ordinary load.

The oracle alone served eight processes 7.6 million timestamps/s, three for each transfer with two reads, and at least 2.5 million on an overloaded
host. There its slowest calls took 36 ms without a fault (`go test ./internal/kv/oracle -run '^$' -bench Cluster`).

With 3,000 active ranges per node (`many-ranges-killed`; five trials on the quiet machine at commit `8aac5ac`, with default memory and CPUs),
the stall was 59, 102 ms, and 60, 115 ms for the merchant. No call failed. `p99_recovery_ms` was 500, **2,500**, and up to 3,000 after the node's restart.

## Repair, balancing and high load

On the quiet machine. The target is a p99 under 50 ms from 2 s after the fault. No call failed.

| Scenario | Stall (ms) | `p99_recovery_ms` | Also |
|---|---|---|---|
| `node-destroyed` (of nine) | 32, 78 | 0, 500 | Three replicas after 14, 24 s, with `replace_after` 3 s |
| `rack-cut-off` (commit `8aac5ac`) | 324, 344 | 500, 500 | 0 after the rack's return |
| `nodes-added` (six to nine; commit `4af2c1a`) | 11, 35 | 0, 0 | Balanced after 4.9, 5.1 s |
| `--load-percent 70 tail-killed` (95,200/s; commit `4af2c1a`) | 43, 98; of the merchant 45, 98 | 500, 1,000 | After the node's restart, the median `return_p99_recovery_ms` was 0 and **the worst 29,500**, with transfers of up to 451 ms. The vCPUs waited for 1.3% of the time. |

## Lost disks and majorities

On the shared machine, at commit `b21e294`. A majority stays down for 7 s, and the client's deadline is 5 s.

| Scenario | Result |
|---|---|
| `empty-disk` (three nodes, 5 s of data) | Rebuilt as a new store after 4.6, 5.0 s. Stall 19, 24 ms. No error. |
| `old-disk` (three nodes, 10 s of data) | Rebuilt as a new store after 5.4, 5.7 s. Stall 7, 15 ms. No error. |
| `majority-lost` (nine nodes, up to three ranges) | A median of 16,200 transfers/s continue, with a stall of 15, 37 ms. Calls end within 4.92, 4.92 s of their scheduled time. All 2,073 unknown outcomes were settled. |
| `oracle-down` (five nodes) | Calls end within 4.91, 4.91 s. Transfers resume 1.3, 1.5 s after the restart. All 1,331 unknown outcomes were settled. |
| `placement-down` (15 nodes) | No error, also after its return. Stall 14, 15 ms. The slowest transfer took 71 ms. |

A rebuild's time [grows with the data](../decisions/healing-under-load.md#snapshots).

## Long runs without a fault

Three nodes on the shared machine.

| Scenario | Result |
|---|---|
| `steady` (ten minutes, on disk, at commit `b21e294`) | No error and no peer suspected. 15 elections, one for each of seven splits and eight moves by placement. Under 0.1% of transfers took over 50 ms, and the slowest 219 ms, in **one unexplained stall of 187 ms**. Nodes at most 1,369 MiB, gateways 232 MiB. |
| `overload` (ten minutes at 3 times 145,556/s, on disk, on 16 vCPUs of the quiet machine, with default memory and CPUs; commit `4af2c1a`) | Goodput 85% for transfers and for reads; in the last minute, 80 and 81% of the capacity measured afterwards. No peer suspected; 101 elections, with 65 splits and 35 moves. The slowest call took 1.2 s. Nodes at most 3,856 MiB, gateways 715 MiB, the client 831 MiB. |

Capacity falls as the ledger grows. On 8 busy vCPUs, [three runs](../decisions/overload.md) had a goodput of **79%**, 98% and **66%** of the new ledger's capacity.

## Chaos runs

These runs had no backup or operator schedule. They were built without cgo, and had `--read-rate 2000 --accounts 100000`. All passed. The machines are
virtual, and their speeds vary between runs.

| Run | Commit | Faults | `COMMITTED` results |
|---|---|---|---|
| Ten minutes at 25,000/s on 16 vCPUs and tmpfs, with `--node-cpus 4 --gateway-cpus 4 --memory-mib 1500 --recovery 20s` | `8aac5ac` | 323 of the default schedules. They are so frequent that 11% of the transfer calls ended as `NOT_ATTEMPTED` or `UNKNOWN`. | 15.0 million |
| Three times ten minutes at 12,500/s, each on 8 vCPUs and one disk, with 3 or 5 nodes and `--fault-interval 15s --memory-mib 1500 --recovery 20s` | `b21e294` | 384 | 22.9 million |
| Five minutes at 25,000/s with `--cluster` and `--recovery 30s`: nine nodes (4 vCPUs and a disk each) in three racks, and two gateways, each on its own machine. Five nodes and one gateway had `cpu_affinity`. | `8aac5ac` | Power loss on a node, a rack, a rack with 20 disk operations/s, all nodes (twice) and a gateway. Six partitions: full, one-way, two partial, with a gateway on each side, and without any majority. A paused rack; lost, duplicated and reordered packets; clocks 5 h ahead and behind; a full disk; a destroyed node. | 8.3 million |

On separate machines, calls failed after the two power losses of all nodes, and while all racks were cut off from each other.
Only 13 others failed, when a gateway was cut off together with one rack.

Ten-minute runs at 25,000/s on 8 vCPUs **did not pass** when last tried, at `fb71f6a`: the machine had no capacity for the
retries. Those that reached the check violated only `progress`.

## Single trials, and nine separate machines

| Run | Result |
|---|---|
| `late-gateway`, `lossy-gateway` at 25,000/s on a busy machine | p99 143 and 115% of normal |
| `background-catch-up` at 25,000/s on a quiet machine, three trials | 117, 130 and 139% |
| `steady` for 2 and 3.25 minutes at 29,400/s | Nothing was suspected or degraded |
| Commit `5e1c74e` on nine separate machines, ten killed and ten silent leaders in each of three roles | Longest stall 227 ms. Slowest transfer 354 ms in a failover, and 479 and 790 ms between two. |
| `background-balancing` at 2,500/s on 8 vCPUs, five trials | 147 to 220%, but the added processes share those CPUs |

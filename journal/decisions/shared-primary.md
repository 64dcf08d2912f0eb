# One primary per transfer, or one for several

## Problem

A transfer is eight replicated operations: a prewrite and a commit for its request row, two accounts and its
evidence. CPU limits throughput, and a gateway has tens to hundreds of transfers in the same step at once. One
primary for all of them could remove commits from the critical path, and bytes from every message. We had
rejected that by reasoning alone, so we built it.

| Commit | Design |
|---|---|
| `fc1ef11` | **Own primary:** one transaction per transfer. The parent of the next two |
| `f6cdfc1` | **Shared primary,** with one prewrite and one commit operation per range and group |
| `6d4fb4e` | **Operations only:** the same per-range operations, but each transfer keeps its primary |
| `2296d01` | Removes both |

## The design

- A group is the first attempts that got their start timestamps from one oracle batch. It adds no delay.
- The primary is a row of its own, next to the first member's request row. A member's request row could not serve,
  since a replay or a refusal of that member would fail the whole group.
- The commit is one operation with a bitmap of the members. A member's commit timestamp is the group's plus the
  offset of its start timestamp, so an account still has one entry per commit timestamp and the duplicate rule holds.
- A member that is rejected or replayed is left out of the bitmap and continues as an ordinary attempt. So is one whose
  prewrites are unanswered after 250 ms.
- A request row is a secondary, and can be locked after its transfer was acknowledged. A lookup that finds such a lock
  reads the group's row. A cancellation waits for the lock, which it otherwise removes.
- A range gets one prewrite with one lock header, and one commit with the bitmap and no keys. The commit returns its
  lock count. If a split has moved some locks, the count differs and the gateway commits by key.

This took 785 lines without tests. Groups had about 20 members on `mixed` at 25,000/s, 130 to 190 on `peak` with
saturated CPUs, and 5 at 4,000/s (two gateways, on 16 shared vCPUs).

## Measurements

Alternating runs on fresh machines with 32 vCPUs (AMD EPYC): 3 nodes, 2 gateways and the load generator. Every run
verified all balances and a sample of the evidence. Cells are medians with ranges; CPU is in µs per transfer. The runs
are short, so they understate compaction, which both designs pay equally.

```sh
kalden bench --workload peak --rate 140000 --duration 15s --warmup 2s --accounts 100000
kalden bench --workload mixed --rate 25000 --duration 8s --warmup 2s --accounts 100000
kalden bench --workload uniform --rate 4000 --duration 8s --warmup 2s --accounts 20000 --ranges 1500
```

Four runs each on a quiet host:

| Workload | Design | p50, ms | p99, ms | Nodes | Gateways | Client | Total CPU |
|---|---|---|---|---|---|---|---|
| `peak` | Own | 19.3 (16.7-22.1) | 40 (35-48) | 80.3 | 20.5 | 5.4 | 106 (103-109) |
| `peak` | Shared | 16.7 (15.4-19.4) | 36 (34-41) | 74.6 | 19.2 | 4.8 | 99 (97-102) |
| `mixed` | Own | 9.2 (8.6-10.3) | 17 (16-19) | 277 | 136 | 43 | 457 (452-463) |
| `mixed` | Shared | 9.4 (8.8-10.0) | 17 (16-18) | 273 | 134 | 42 | 448 (443-456) |

Three runs each on a busier host. In the second run of the two new designs, the vCPUs waited ten times as long for the
host's, which gave their highest latencies.

| Workload | Design | p50, ms | p99, ms | Nodes | Gateways | Total CPU | Loopback, GB |
|---|---|---|---|---|---|---|---|
| `peak` | Own | 22.8 (21.6-28.1) | 48 (47-55) | 84.3 | 21.2 | 111 (109-114) | 5.97 |
| `peak` | Operations only | 23.5 (23.2-44.5) | 54 (44-102) | 81.4 | 20.4 | 107 (107-112) | 4.87 |
| `peak` | Shared | 23.5 (21.0-28.6) | 47 (47-63) | 77.7 | 18.9 | 102 (99-107) | 4.38 |
| 3,000 ranges | Own | 12.1 (11.4-12.4) | 25 (24-27) | 1,142 | 357 | 1,577 (1,544-1,580) | 0.23 |
| 3,000 ranges | Shared | 11.9 (8.7-15.0) | 34 (20-40) | 1,078 | 328 | 1,466 (1,338-1,508) | 0.22 |

On `peak`, the whole design saves 7 to 9% of the CPU time and 27% of the network bytes. The operations alone save 18%
of the bytes and about 3.5% of the CPU time, which is within the ranges. The 13% lower p50 of the first table did not
repeat. `mixed` saves 2%, and 3,000 ranges 7%.

A first comparison, at 150,000/s, decided nothing: the vCPUs waited for 6 to 16% of the time, and longer in the shared
design's runs. Own had a p50 of 30, 139 and 31 ms at 116, 131 and 117 µs; shared had 131, 69 and 49 ms at 120, 121 and
117 µs. One run of own and two of shared refused load. On `mixed` they took 405 to 439 and 390 to 421 µs.

## Availability

A transfer with its own primary waits for its own ranges. A member waits for those of all members. If a fraction *f*
of the account and request ranges stops answering, 1 - (1 - *f*)^(3*n*) of the transfers in groups of *n* are delayed
(calculated; a test confirms the delay of an unrelated member):

| Unresponsive | Own primary | Groups of 20 | Groups of 150 |
|---|---|---|---|
| One range of 1,000 | 0.3% | 6% | 36% |
| The leaders of one node of 100 | 3% | 45% | 99% |

The delay is up to 250 ms, until a new leader answers or the gateway marks the range unavailable after 1 s. Meanwhile
the members' locks block reads of their accounts, and the merchant account is in nearly every group. A shorter timeout
would turn ordinary stalls into retries. If the primary's range fails during the commit, every member's outcome is
unknown, and one false suspicion rolls them all back.

With thousands of ranges, nearly every row of a group is in a range of its own: 5 members needed 15 to 16 prewrite
operations with 1,000 ranges. The shared headers then save nothing, and latency follows the slowest of 3*n* ranges.
Three nodes on one machine hide this cost, because every transfer already depends on nearly every node.

## Wrong guesses

- We had expected a shared primary to save only timestamps. It saves none, since each member needs two unique ones.
  It saves bytes, routing and decoding, and probably the Raft entries that primary commits added to every request range.
- One commit operation on the critical path sounded like lower latency. The sequence is the same two oracle rounds and
  two replicated writes, and the commits of a batch already shared Raft entries and syncs.
- The duplicate rule looked like the obstacle, but offsets satisfy it for free. The hard part was the request row,
  which no longer decides its own outcome.
- Fewer operations do not mean fewer rows. Every lock, lookup, row, signature and compaction remains.
- Load estimates, size checks and the threshold for sending outcomes to followers all count operations. They had to
  count rows instead, or the two designs would not have split and applied alike.

## Tests and gaps

The shared design passed the tests of `txn` and `mvcc`, 300 seeded executions against the serial model (28,000
members, two thirds of which left their group) and 600 simulation seeds. Operations only passed those packages' tests
and 300 seeds. Neither ran under `kalden chaos`, and these parts are incomplete:

- No test reached the gateway's rollback of a group after an unanswered commit.
- The stall benchmark's coordinator disables groups, so the time to resolve a group's orphan locks is not measured.
  The resolver checks the primary once per lock instead of once per group.
- The limit of operations per Raft entry no longer bounds its rows, and the rows of groups are never deleted.

## Choice

**One primary per transfer.** Under a tenth of the CPU time at the highest rates, and nothing measurable in latency at
the bank's peak, does not pay for spreading one range's stall to unrelated transfers, or for a second commit path.
The per-range operations have no such coupling, and are the part to take if network bytes become the limit.

# Transactions: escrow, numbering and the account cache

## Problem

One account must take 30,000 transfers/s or more, half of them debits, with exact refusals and gapless
statements. The budget was 2 µs per transfer on the gateway loop and 2-3 µs per replica in the state
machine. Only the chosen designs were built and measured; the alternatives below were rejected by
reasoning. All times are from a 32-vCPU AMD EPYC machine shared with builds and other tests.

## Changes to the starting design

| Starting design | Now | Why |
|---|---|---|
| A large debit wins through "an exclusive lock" | One reservation per account, oldest transaction first | An exclusive lock stops credits too. A FIFO queue of reservations was the next idea, but a nearly empty hot account would queue thousands of debits at one commit latency each. One slot withholds only the reserved amount and cannot form a queue. |
| A rejection with no other lock present may refuse at once | Every refusal comes from a read at a fresh timestamp | One code path, and the stored timestamp names a snapshot in which a checker can verify the reason. It costs a refusal one oracle round and one read. |
| The judging read waits for all locks | It skips the attempt's own | A delayed copy of its own prewrite could make it wait for the lock age limit. |
| Each entry compares an arrival counter | A commit raises a bound on the account's newest lock; a removed lock passes its bound to the next older one, and the oldest numbers the entries | O(1), with no queue beside the lock list. |
| Owners release secondaries when the primary's range is down | Prewrites get a 750 ms deadline of their own | An owner must notice the outage while its prewrites are in flight. The router's deadlines do it without a timer per transaction. |
| Refusals and cancellations carry a timestamp so that a backup can collect them incrementally | True for refusals only | A refusal's primary lock precedes its timestamp, so a scan waits for it. A cancellation has no lock and can be stored after a scan has passed its timestamp. Scans must overlap. |
| `Put` compares the row's commit timestamp | `Put` only creates | Nothing updates an account yet. Freezing will need versions of the account row for past snapshots. |

Waiting reads use the same idea as numbering: a read attaches to the newest lock that it must wait for and
moves only to older ones. A commit touches only the reads attached to its own lock.

## Account cache

A Go map of structs per range makes the garbage collector scan millions of pointers, and an idle range
keeps its share. The cache is instead one set-associative table per store, with 64-byte slots and no
pointers. Slots are keyed by 128 bits of SHA-256 over a per-open machine ID and the account key; the key
itself can take 68 bytes. Eight ways lose about 0.8% of the accounts at half load, four ways 3.7%
(calculated). The table grows by shard, because a preallocated one would raise the collector's target and
the resident size of every idle node.

The machine ID makes invalidation after a snapshot free, but a split also leaves both sides cold. Keeping
the slots needs the store to tell a split from a snapshot when it opens a state machine.

## Measurements

| Benchmark | Result |
|---|---|
| Coordinator per transfer | 0.98 µs at moderate machine load, 1.3-1.4 µs at high load; 1 allocation, 784 bytes |
| Prewrite and commit on one account, 64 and 4,096 locks | 1.1-1.8 µs |
| The same with 65,536 locks | 2.2-3.1 µs |
| Eight operations of a transfer, 200,000 accounts, 1 million transfers | 8.4-9.4 µs |

The last figure misses the budget. Its profile: 3.4 µs for the lookup of the absent request key in Pebble,
1.5 µs for four buffer inserts, 1.1 µs of memory stalls in the account cache, and about 2.3 µs for the rest.

The first long run took 48 µs. The test store had a 1 MiB block cache, so every lookup of a request key
read and checksummed whole bloom filter blocks (76% of the profile). A node whose request filters outgrow
its block cache will hit the same limit.

## Do the tests detect bugs?

Thirteen deliberate bugs were compiled in with `go test -overlay`. The first version of the tests caught all,
but exposed two weaknesses:

- The seeded test missed a removed rollback mark and a removed closed bound in all 40 seeds: independent
  message faults rarely delay one prewrite for long. It now cuts a gateway off from one table for up to
  150 ms and suspects it falsely, and catches them in 20 and 8 of 60 seeds.
- The fixed test of "attempt 1 leaves a lock, attempt 2 commits" passed when attempt 1 was rolled forward.
  The wrong commit has attempt 2's commit timestamp, so the duplicate rule drops the entry. The visible
  damage is a second evidence row, which the test now checks.

The seeded test does not check fairness, so only a fixed test catches a missing reservation. The real code
passed 1,000 seeds (236,000 calls).

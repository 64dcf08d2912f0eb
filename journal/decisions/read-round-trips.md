# Reads in two round trips

## Problem

A balance took three round trips (R): the client's, the oracle's and the leader's. With transfers in progress it took far
more. Under `mixed` at 25,000/s and R = 10 ms, the merchant's balance took 9.6 R, and still 8.5 R once
[transfers took five](commit-round-trips.md). The read waited for every lock present on its arrival, although most of those
had no commit timestamp yet, and then for the replication of each commit.

A design study with an exhaustively checked model proposed four changes, and predicted 2 R without a lock and 4.5 R for the
merchant. Four is the lower bound there: a commit just below the read's timestamp is decided at 3 R, two messages from the client.
[docs/internals/reads.md](../../docs/internals/reads.md) has the three that we kept.

## What each change gains

Simulated `mixed`: 25,000/s, 100,000 accounts, nine nodes, R = 10 ms, no limit on entries in flight. Transfers take 5.3 R in every row.

| In R | Idle read | Reads: p50 | Reads: p99 | Merchant's balance: p50 |
|---|---|---|---|---|
| None | 3 | 3.7 | 9.9 | 8.5 |
| Only speculative reads | 2 | 2.6 | 9.9 | 8.5 |
| Only verdicts from the leader's queue | 3 | 3.3 | 8.7 | 7.5 |
| Only skipping locks without a commit timestamp | 3 | 3.2 | 7.5 | 6.4 |
| The last two | 3 | 3.2 | 6.3 | 5.3 |
| **All three** | **2** | **2.5** | **6.4** | **5.3** |
| All three, skipping by start timestamp | 2 | 2.5 | 8.2 | 7.1 |
| All three, and lookups of the primary | 2 | 2.4 | 5.5 | 4.8 |

The p50 depends on the share of reads that meet a lock: it is 2.1 R with a million accounts, and 3.6 R with 10,000. With the real
limit on entries the merchant takes 5.4 R. Real processes at 50 transfers/s, on a host that other work overloaded, went from 3.46 to 2.42 R.

## Costs

**CPU.** The simulated cluster's CPU time with 10,000 accounts, where most speculative reads fail, rose by 8, 8 and 12% in three
comparisons, and the gateways' frames from 7.1 to 7.9 per transfer. We had guessed that a declined read is nearly free. Pausing an
account's speculative reads for 100 ms after a failure leaves 5.5% (four runs each: 39.5 to 41.0 s before, 41.3 to 43.8 s after)
and 7.7 frames, and raises the p50 in the table from 2.5 to 2.7 R. In a profile, the largest part is the leader's view of queued writes. Real processes on
the overloaded host varied from 297 to 453 µs per transfer with their batching; the two runs of equal latency differed by 2%.

**The oracle** now works per account instead of per batch. Its table first took 700 to 970 ns for a transfer and two reads, nearly
a core at 1.2 million transfers/s, all in cache misses. Sending the hashes as a list of their own lets it prefetch the buckets:
150 ns (`BenchmarkCommitTable`). 2^18 buckets took 118 ns and 2^16 took 110 ns, which does not pay for their collisions.

`BenchmarkCluster` needs 3.6 million timestamps/s for that rate. It gave 7.6 million at a load average of 38 on 32 vCPUs. At a
load average of 100 it gave 3.6, 4.3 and 4.9 million, against 17 to 23 million without accounts, and 2.5 and 2.8 million with a
killed and a paused leader. With 512 callers per client instead of 4,096 it gave 1.9 million, limited by latency.

## Rejected

- **Skipping locks by start timestamp** needs no queue numbers and no separate floor: the oracle would keep the highest start
  timestamp that got a commit timestamp. But prefetched start timestamps are up to 40 ms old, so they say little about arrival order.
- **Lookups of the primary.** The leader of a blocked read asks the primaries for their verdicts, which saves the detour through
  the gateway. A prototype gained 0.56 R on busy accounts, but the lookups alone raised the frames between nodes from 4.4 to 6.0 per
  transfer, and the three changes above already use the 5% of CPU that we allowed. They also need unconfirmed reads, and a connection from each busy account's leader to
  every request leader.
- **Speculating at the gateway's highest timestamp,** as the study did, fails after any commit through another gateway that an idle
  one has not heard of. Reading the latest state lets the highest applied commit prove completeness too. A queued commit
  cannot: a deposed leader may queue it, and lack the lock of a lower commit.
- From the study: confirming the leader before the timestamp is issued lets a deposed one miss commits. Sending each commit
  timestamp to the accounts costs a message per posting, for 5 R at best. Reading below the undecided commits can miss a higher one,
  on other accounts, that is already acknowledged.

## Tests

The model omitted splits, restarts, oracle batches, collisions, openings and statements. The simulation has all but collisions,
which `TestWatchesCoverEveryLowerCommit` has, and it catches each of 13 deliberate bugs. A fourteenth, a leader that
keeps its queue numbers for a later term, survived 60 seeds: one lock must outlive two elections and be sent again between them.
`TestQueueNumbersEndWithTheirTerm` covers it instead.

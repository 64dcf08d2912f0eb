# Parallel restore

## Problem

One machine restores 60,000 records/s: three weeks for a year's 110 billion. The target was 1.7 times the rate per doubling of
machines, and four hours on 600. Only the chosen design was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Every node reads the whole log and keeps its own keys | No exchange, but each node's time grows with the whole log. |
| Load a running cluster | Needs an operation that writes balances ([backup.md](backup.md#offline-restore)). |
| Exchange through the backup's bucket | Needs write access and deletes on a write-once bucket, and all rows pass through one server. |
| Each replica replays its own ranges | Three times the replay, and the ranges are known only after it. |
| **Map and reduce between the nodes, with pulled, immutable task outputs** | Chosen. |

A task's output is a small Pebble database that appears in one rename, so resuming is a `stat`, and there is no scheduler: task i runs on node i modulo N.
The writes are those of the sequential restore, through the same state machine. A test compares the rows of both, key by key.

- The verifier already sorted its events by key. They travel with the writes. Its hash of a reversal's postings had a seed per process, and now has one per plan.
- A slice starts from unverified tiles. Each reports its first and last root hash, and the chain must end at the signed one.
- Signatures need all earlier key changes, so the log is read twice. The first reading is checked against the second.
- Cold ranges end at shard boundaries. Hot ranges must stay few, so every shard archives, and a hot range is the concatenation of its shards' retained rows.
- Every node computes the placement from one seed and the shards' split keys.

## Measurements

4.0 million generated records, machines of 2 vCPUs, a local copy of the backup. Seconds; the first two rows are single runs.

| Version | Share of the busiest account | 3 nodes | 6 | 12 |
|---|---|---|---|---|
| First | 25% | 58.6 | 35.8 | 22.1 |
| Blocks compressed once with S2, and the busiest shard first | 25% | 45.1 | 23.6 | 17.0 |
| The same | 12% | 43.1, 45.6, 45.8 | 25.0, 26.3, 27.7 | 15.4, 16.2, 16.4 |

The last cluster of twelve started, and passed `kalden audit --concurrency 16 --rate 100000000` in 54 s, with all 622 replicas.
The two changes were measured only together. The `store` stage, which only the first affects, fell from about 10 s to 7 s.

## Misses

**From 6 to 12 nodes the gain is 1.63.** The guess was that all nodes store equal shares. Twelve nodes have a hot set of six, whose `store` task takes
0.3 s against 5 to 7 s on the others. The other stages gain about 2. Putting history on hot nodes would only make placement move it under load.

**A busy account is serial.** Its shard took about 1 s longer than others for 420,000 entries. An account in 12% of a year's transfers would take about 9 hours, and all
its entries would be staged on one disk. The remedy is to replay its entries by slice of the log, each from the account's state at the slice's start, which a prefix sum
of the slices gives. That is not built.

## Not measured

Shards of 8 million records (the largest had 333,000), more than 48 shards, temporary disk space, and reading from S3. 600 nodes would have 13,200 shards, and each node
would make 580,000 requests in the `replay` stage. An interrupted `store` task starts again from its first range.

# One evidence row for 16 records

## Problem

A stored record had about 110 bytes of its own, and 195 of signature and proof. It had its own prewrite, commit, lock value and row. To keep the proofs out of the Raft log,
the leader hashed each batch to check them, and all three replicas hashed it again to restore them. Then each replica compressed them away again in its flush.
All of that ran on the one thread of the tail, whose queue set p99.

## Options

| Option | Why not |
|---|---|
| Compress the proofs in the sstable writer only | It keeps the hashing, the operations and the buffered bytes. |
| One row per record without its proof, and a row with the batch's hashes | It keeps the number of rows, and 32 bytes per record. |
| One row per signature | A read of one record of 64 would compute 127 hashes on the tail's thread, about 15 µs. |
| One lock object per group | The resolver, waiting reads, the watermark and the survey of a recovery all address one attempt's lock. Each would need a second case, to save about 0.5 µs. |
| **One row per subtree of 16, with the path above it** | Chosen. Its size does not depend on the size of the batch. |

The row has the key of its last member, so a forward seek finds it. `evidenceRows` presents groups as single rows, so scans, reads and range recovery did not change.
A row of another attempt within a group's keys is stored inside the group. Gateways avoid that case, but the state machine does not rely on them.

A split must not divide a group, and cannot rewrite one, because it runs on the loop. So groups stay within aligned windows of 16,384 timestamps, and the table splits between those.

The members have different deadlines. The prewrite is sent with the earliest, and repeated for the others when that passes, so one caller's short deadline restarts no other transfer.

## Result

`kalden bench --workload peak --rate 170000 --accounts 200000 --gateways 3 --duration 10s` on 32 vCPUs of an AMD EPYC machine, alternately, with `perf` running. Times are µs per transfer over all nodes.

| | Before | After |
|---|---|---|
| p50, ms | 15.0, 18.3, 12.5 | 12.1, 9.9, 10.2 |
| p99, ms | 56, 61, 35 | 31, 26, 29 |
| Encoding and decoding entries | 5.6, 5.8, 5.6 | 3.3, 3.5, 3.5 |
| Flushes | 9.4, 7.1, 7.0 | 5.9, 5.9, 6.0 |
| The evidence table's own code | 0.9, 1.0, 0.9 | 2.0, 1.9, 1.6 |
| The sealer's scans | 0.9, 0.6, 0.7 | 1.1, 1.0, 1.0 |
| All CPU time of the nodes | 76.5, 61.2, 61.8 | 59.5, 61.0, 58.5 |
| Disk writes, bytes | 2,270, 2,275, 2,299 | 2,055, 2,101, 2,113 |

I had expected 7 µs. The first version lost 1 µs to cache misses on the members of a group, and the shorter queues turned about 1.5 µs into more frames and syncs.

## A wrong distance

The gateway first formed groups from timestamps that were exactly the latest tail count apart, and signed all other records in runs of one. A new count applies only to timestamps that the oracle has yet to issue,
so for seconds after each change every record had its own signature. At 300,000/s signing took 3.2 to 3.7 µs per transfer, averaged over 7 s. The run above had one tail, and the tests checked only correctness.
The distance now comes from the timestamps themselves, and the records outside any run share their signatures.

With that, and with the other changes of half an hour, such as the parallel coordinators of the gateway, the same load gave these figures in alternating runs. The first run before was overloaded, and is omitted.

| | Before | After |
|---|---|---|
| Ed25519, µs per transfer | 3.2, 3.0 | 0.5, 0.6, 0.6 |
| p99, ms | 165, 135 | 45, 55, 43 |
| Disk writes, bytes | 1,564, 1,564 | 1,292, 1,317, 1,303 |
| All CPU time, µs | 67.1, 65.9 | 68.2, 72.6, 69.2 |

A second mistake left up to three records beside a run with a signature each. `.ci/check-evidence` found it, and such records now take some from the last run.

# Applying an entry as a batch

## Problem

At 170,000/s of `peak`, three replicas spent about 20 µs per transfer on decoding and applying entries. Each rebuilt the bytes of every operation from the entry's fields,
and then parsed them to prefetch, to look for unknown tags and to apply. The leader parsed them twice more. A card payment spent another 16 µs on looking up absent cells.

## Changes

- The decoder yields the typed `write` that the tables apply. Operations without a layout, old entries and replays are parsed into the same type, so there is one apply path. The log's format did not change.
- Prefetching is a pipeline of three stages, six writes apart, instead of three passes over 32 operations.
- The leader finds unknown operations while it encodes.
- The account cache identifies a key by SipHash with a secret key, instead of salted SHA-256. Go's map hash is faster still, but promises nothing against chosen collisions, and a collision would yield another account's balance.
- Followers take the status of a cell's prewrite from the leader. The locks of cells are in the range's index instead of a map.
- The gateway tracks the commits of a record group by bitmap, instead of a map element per record.

## Result

Three alternating runs of 10 s on 32 vCPUs of an AMD EPYC machine: `kalden bench --workload peak --rate 300000 --accounts 200000 --gateways 3`, with `perf` running, and 8 s of `cards` at 100,000/s.
Times are µs per transfer over all processes. The first run of `peak` before the changes was overloaded (264,000/s, 96.5 µs), and is omitted. Both sides include the [wrong distance](record-groups.md#a-wrong-distance) of groups.

| | Before | After |
|---|---|---|
| Dispatch, prefetching and the account table | 10.1, 9.8 | 8.1, 8.3, 7.7 |
| Decoding | 2.1, 2.1 | 2.4, 2.6, 2.6 |
| Queueing and encoding on the leader | 1.9, 1.8 | 1.3, 1.4, 1.3 |
| The cache's digest | 0.8, 0.7 | 0.1, 0.1, 0.1 |
| The gateway's handling of results | 2.2, 2.1 | 1.9, 1.9, 2.1 |
| `peak`: nodes | 43.7, 43.0 | 41.0, 41.3, 40.1 |
| `peak`: everything, with 64 records per signature after | 70.8, 69.6 | 66.3, 66.7, 65.4 |
| `peak`: p99, ms | 322, 201 | 157, 142, 73 |
| `cards`: nodes | 147, 137, 131 | 118, 118, 120 |
| `cards`: everything | 213, 198, 190 | 175, 174, 176 |
| `cards`: p99, ms | 599, 138, 145 | 195, 182, 101 |

I had expected 5 µs from the typed writes, and got 2. Much of what the profile charged to parsing was the first access to cold memory, and has moved to the decoder.

## What remains

A replica takes 5.6 µs per transfer in that cluster, and 2.5 µs in `BenchmarkTransfer`, which runs on one thread. The profile of the latter is flat: only the prefetch of the cache slot has over 5%.
A model with pointer-free rows and one lock object per batch took 1 µs, without reads, reservations, late commits or splits. These options were estimated, and not built:

| Option | Estimate |
|---|---|
| Locks and locked accounts of half their 350 and 600 bytes | 1.5 to 3.5 µs over three replicas. Moving their rare fields behind a pointer saves only a fifth of the bytes. |
| The gateway sends the entry's encoding | No CPU time: the leader must decode it to check it. About 300 bytes on the wire. |
| Commits that name their lock by its timestamp alone | 80 of 1,580 bytes of disk writes, for a second index of primary locks, and a retry whenever the lock is gone |

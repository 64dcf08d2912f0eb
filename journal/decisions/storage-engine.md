# Storage engine: write-back buffer and flush by ingestion

## Problem

Per transfer, each replica looks up one absent random key and writes four rows, three with random
keys. The goal for the whole system is about 60 µs of CPU per transfer, and storage pays three times.

`BenchmarkTransfer` makes those calls with synthetic rows: 4.5 million transfers (18 million rows),
1 million accounts, 33 ranges, a flush every 150,000 transfers, `CGO_ENABLED=0`, `GOMAXPROCS=8`. CPU
time is that of the process, so it includes flushes, compactions and the generation of rows. The
variants were patches to a copy. Five to eight ran at once on a shared 32-core virtual machine, and
most ran once, so differences under 1 µs are noise.

## Options, one change at a time

From ingestion, 4 KiB columnar blocks, MinLZ, `L0CompactionThreshold` 8 and `LBaseMaxBytes` 512 MiB:

| Change | CPU µs per transfer | Compacted bytes per transfer | µs per cold one-row scan |
|---|---|---|---|
| None | 18.2 | 232 | 31 |
| Sorted batch + `Flush` | 23.0 | 232 | 31 |
| Sorted batch + `Flush`, values from 128 bytes in blob files | 18.9 | 236 | 37 |
| Row blocks (their table format has Snappy, not MinLZ) | 14.8 | 238 | 30 |
| 16 KiB blocks | 14.7 | 224 | 31 |
| Snappy | 18.8 | 253 | 26 |
| No compression | 17.9 | 313 | 26 |
| `L0CompactionThreshold` 4; 16 | 18.0; 14.7 | 232 | 22; 40 |
| `LBaseMaxBytes` 64 MiB | 16.9 | 232 | 39 |

From 16 KiB row blocks with Snappy, which is the choice (sizes are without a final compaction):

| Change | CPU µs per transfer | Bytes per transfer | µs per cold one-row scan |
|---|---|---|---|
| None | 13.1, 13.1, 13.6 | 236 | 32-35 |
| Sorted batch + `Flush` | 16.9 | 240 | 30 |
| Huge pages for the Go heap (`madvise`; their use was not verified) | 13.2, 13.3 | 236 | 32-34 |
| Prefetching a leaf's records during the flush | 13.0, 13.0 | 236 | 34-39 |
| Leaves of 64 items, searched with one independent probe per cache line (P) | 14.0 | 236 | 31 |
| P and columnar blocks with MinLZ | 16.1 | 230 | 34 |
| P and 32 KiB blocks | 13.6 | 235 | 32 |
| P and 16-bit bloom filters | 13.8 | 239 | 38 |
| P and `L0CompactionThreshold` 16; 32 | 13.0; 13.4 | 238; 240 | 44; 96 |
| P and `LBaseMaxBytes` 64 MiB | 14.4 | 236 | 35 |

## Choice

- **Ingestion**, which saves 4-5 µs. It writes four sstables in parallel and never uses a memtable.
  A large buffer gets sstables of its own, so ascending evidence keys go straight to the last
  level: 601 MB of 1 GB did. That is what value separation gains for batches, so it stays off.
- **`L0CompactionThreshold` 8.** At 16 the total CPU time falls, but the reads, which run on the apply
  path, get slower: 7.4 against 6.8 µs of foreground time per transfer.
- **Ingestion never stalls.** If compactions fall behind, level 0 deepens and reads slow down, which is
  the only backpressure.
- **Tombstones are checked against Pebble** during the flush, with one forward iterator, and dropped
  if they hide nothing.
- **512 shared iterator slots** instead of an iterator per range. They are emptied after each ingestion
  and compaction, so idle ranges pin no files. An empty engine takes 0.8 MB of heap, and 10,000 ranges
  that have each been read add 9.3 MB.

## Wrong guesses, and what remains

`Set` costs 85 ns with ascending keys and 250 ns with random keys in one buffer of 100,000 rows. That
misleads: across 33 ranges it averages 570 ns, because each insertion misses the CPU cache.
Overlapping those misses (P, and prefetching) and huge pages gained nothing measurable. Columnar
blocks, Pebble's newer format, cost more CPU for these short rows.

A profile of P, in µs per transfer: compactions 4.2, flush 2.6, absent-key seek in Pebble 2.6, four
`Set` calls 2.3, buffer lookups of `Get` 1.2. Three replicas thus take about 40 µs, most of the goal.
The cost is per row with a random key, so the next gain must come from fewer such rows. Larger
flushes, and skewed traffic, were not measured.

The cost grows with the store. One run of the chosen design with 12 million transfers took 19.4 µs
of CPU per transfer (8.0 µs in the foreground), 233 compacted bytes, and 42 µs per cold scan. The
options were compared only at the smaller size; a higher level 0 threshold may win at this one.

The buffer's index and the level 0 threshold were changed later: see `node-speed.md`.

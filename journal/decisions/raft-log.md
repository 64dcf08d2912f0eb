# Raft log: segment format and write path

## Problem

One log serves all Raft groups of a store, at up to 150 MB/s and 5,000 syncs/s. Recovery must tell a
torn last batch (drop it) from earlier damage (acknowledged entries are lost), also in recycled
files that are full of valid old batches and of bytes that clients chose. A new log must be small,
because a development cluster starts 1,000 on one disk.

## Format

| Question | Rejected, on analysis | Chosen |
|---|---|---|
| Is there a batch after the invalid one? | Segment number in each header: a payload can contain it, and then a torn write looks like corruption | A random 64-bit salt per segment, looked for only at page starts |
| Is the last segment missing? | A separate end record: one more sync per segment | A flag in the segment's last batch, written once the successor is durable |
| Is the first segment missing? | The truncation point in each batch: an idle log could never release files | An empty marker file, synced before any file is recycled |
| Where does a batch start? | Packed: each write touches a page of acknowledged data | On a 4 KiB boundary: 2 KiB of padding on average, 10 MB/s at 5,000 syncs/s |

Open writes twice. It rewrites the last batch, because after a failed sync Linux keeps the pages
readable but clean, so a second sync would write nothing. It also erases the header of a torn
batch, which a later torn write could otherwise complete.

A new log is 4 KiB. The first segment grows by up to 256 KiB of zeros at a time, and the next one
is prepared only once the current one is half full. Append never waits for Prepare: the current
segment grows instead.

## O_DIRECT: measured, not adopted

The guess was that bypassing the page cache would save much of the CPU time. `BenchmarkAppend`
(recycled 4 MiB segments), with a patched copy for the direct variant; three alternating runs on a
shared 32-core virtual machine, ext4, Linux 7.3. Each cell is latency / CPU time in µs.

| Batch | Buffered write + fdatasync | `O_DIRECT` and `O_DSYNC` |
|---|---|---|
| 1 KB | 130/65, 150/78, 139/66 | 116/56, 140/65, 149/57 |
| 30 KB | 142/68, 174/77, 175/85 | 127/53, 181/82, 192/83 |
| 250 KB | 310/159, 352/173, 485/300 | 279/123, 428/226, 485/268 |

An earlier series, under more load, compared `O_DIRECT` + fdatasync at 30 KB: 241/97, 240/95,
224/93, against 248/103, 185/83, 277/120 buffered.

The only consistent gain is about 10 µs of CPU per small batch, or 0.05 cores at 5,000 syncs/s.
Latency differs by less than the noise. That does not pay for Linux-only code outside `vfs.FS`.
Batches are page-aligned, so adopting it later needs no format change.

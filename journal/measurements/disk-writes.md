# Disk writes per transfer: runs and field encodings

## Problem

Three replicas wrote 3.7 KB per transfer after 10 million transfers, of which Pebble's compactions were 2.0 KB and rising: every
flush of random keys overlaps all of the next level. Archiving adds a second log write and a second flush of each entry and request row.
The goal is 2.5 KB with archiving, and 0.25 KB more per 16-fold growth.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where do runs live? | Files of our own. A prototype wrote a fifth less per row than runs in Pebble, but gained 3% of throughput, and would need its own cache, checksums, scrubbing and repair. | Pebble key prefixes. An sstable that overlaps nothing goes to the last level and stays there. |
| How is a span deleted? | A range deletion in each run: one sstable each, or one that encloses all runs and makes Pebble compact them | A mask in the list of runs, and the excision of whole sstables |
| Where does a snapshot go? | A new run: 2,000 snapshots of a rebuild would be merged three times | The base. That also makes a store of format 1 a valid store without runs, so no row is migrated. |
| How does a purge work? | A timestamp bound that the engine applies while reading and merging. It needs no copy of an account's newest entry, but each scan must step over purged rows. | Two columns that a range clears in turn |
| A run per range or per store? | Per range: merges are small, but a file is shared by many idle ranges and is never deleted | Per store, with a limit on the size of a merge |

## Measurements

`kalden bench --workload uniform`, three nodes, with counters patched into the engine. Bytes per transfer on three replicas. One run
each, on a machine with a load average of 55 to 140 on 32 cores, which changes bytes little, except for the locks that a flush catches in flight.

| Part | S2 entries | By field |
|---|---|---|
| Log, account ranges | 354 | 201 |
| Log, evidence | 398 | 135 |
| Log, request ranges | 196 | 163 |

The encoding therefore saves 450 bytes by itself. Encoding and decoding take 2% and 4% of a node's CPU time, and replace S2's.
About half of the decoding computes Merkle trees. The encoder, too, must compute each path before it omits it, or it would repair a wrong proof.

With one fan-in of 16, the merges of hot periods wrote 330 bytes for rows that were cleared seconds later. Their fan-in is now 64.

The final design at 80,000 transfers/s for 380 s, at a load average of 47 to 76, in intervals of 40 s:

| Transfers at the end of the interval, millions | 4 | 8 | 11 | 14 | 17 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|---|
| KB per transfer | 1.8 | 2.3 | 2.6 | 2.6 | 2.0 | 2.6 | 2.6 | 2.5 | 2.0 |
| Nodes' CPU per transfer, µs | 92 | 108 | 120 | 117 | 98 | 102 | 111 | 102 | 106 |
| p99, ms | 83 | 72 | 80 | 93 | 66 | 453 | 79 | 382 | 102 |

Bytes and CPU time follow the archive's passes, and show no trend once those have begun. The first interval has half a pass and no merge. The p99 on that
machine says little: the goal of 10% at ten times the history is unverified. The archive's first merge writes 0.28 KB, above the goal of 0.25 per
16-fold growth. Later tiers share more key prefixes and have no filters, but the run did not reach them.

## Not built

- **Commits without keys** would save about 100 bytes. A commit whose lock is gone needs its key to report the outcome, so it changes the protocol, not only an encoding.
- **Evidence rows without Merkle paths** would save about 250 bytes. A row would then depend on its 15 neighbours, which a split, a range deletion or an
  excision of damage can remove. Pages of rows avoid that, but give an sstable bounds that omit some of its rows.
- **Extending the newest cold run** with each flush of a pass would postpone the first cold merge. Passes of several hot ranges fill each other's gaps, and Pebble
  compacts an sstable that lies within another's bounds.

## Wrong guesses and bugs

- Filters by account need a `Split` function, and Pebble takes keys with one prefix for versions: it moved the values of an account's older entries
  to value blocks. The ingestion that works around a damaged block then copied their handles as values. Two simulation seeds found the wrong rows. Value blocks are now off.
- Pebble creates the marker of a new manifest before it syncs the directory. The test that crashes at every write found a store with the marker
  and without the manifest, which would have retired it. The engine now syncs first.
- `write_bytes` of `/proc/PID/io` reported 5.7 KB where the files had received 3.0 KB, probably because each log write dirties a large folio again. `kalden bench` reads the device's counter.
- The small buffers of the journal and of the locks shared an sstable. Its tombstones made Pebble compact it after every flush, with the journal's
  newest sstable, so compactions rose from 36 to 390 bytes per transfer over 5 million transfers with `memory_mib` 1024.
- Each flush of evidence overlaps the previous one by the transfers that committed late, so Pebble rewrites the sstables at both ends.
  The late rows and the last sixteenth now get small sstables of their own. This was not measured by itself.

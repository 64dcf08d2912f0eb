# Damaged rows

## Problem

Any checksum error in Pebble retired the whole store. One flipped bit on each of two nodes stopped a
three-node cluster, although every range still had two intact replicas. Nothing read cold rows, so such
flips could accumulate until an audit found them together. Without its manifest marker, Pebble created
an empty database and deleted the sstables before the store was renamed.

## Options

| Question | Option | Result |
|---|---|---|
| Which replicas are damaged? | All within the bounds that Pebble reports | The bounds are the whole sstable's: 8 of 8 ranges in the test. |
| | Scan each of those, and its neighbours, through Pebble | The first plan, not built. The block cache hides damage, and a scan reads no filter block. |
| | Read the file without the cache, from both ends up to the first error | Chosen: 1 or 2 of 8 ranges. |
| How does the block go away? | A range deletion | Compactions still read the block, and fail. |
| | Excise the replica's span | Pebble 2.1.7 ignores a failed seek at the cut, and drops the neighbour's rows. |
| | Excise the damaged keys with one intact row on each side, after making the same seeks in all sstables | Chosen. |
| When? | At a restart | Simpler, but an audit would restart two nodes at once. |
| | In the running process | Chosen. It shares the mechanism of [run-time checks](invariants.md). |

The replica keeps its ID and leaves no tombstone, because a membership change needs a majority that the
range may lack. Its snapshot can come from a lagging voter, so its former last position stays as a floor.
Without that floor the simulation fails within 17 seeds.

## Wrong guesses

- **Writes do not read old blocks.** An ingestion probes each sstable whose bounds enclose it, so a flush
  failed on the block that it was needed to repair. It is now repeated as one sstable that spans all keys.
- **Checking the markers suffices.** Pebble takes a damaged last manifest record for a torn write, and deletes the
  sstables that it added. Deletions now wait until the Raft log has confirmed the rows.
- **Every flipped bit is detected.** The footer of our table format has about 30 bytes of unchecked, unused padding.
- **A lost file is a lost store.** Pebble refuses to open without an sstable, and an unreadable sector ended the process after
  every restart. Both now count as corruption of that sstable. Pebble cannot list its sstables while one is missing, so the file
  numbers come from the text of its error.
- **The metadata is a small target.** It shared an sstable, and so an index block, with rows. It now has its own.

## Scrubber

It reads 8 MiB/s, one sstable at a time, which covers 1 TB in 33 hours. The order is random, so it needs
no stored cursor. It bypasses the block cache but not the page cache: evicting hot pages would cost
latency, and cold pages are not cached.

## The version in an sstable's footer

One simulation seed in 650 flipped the lowest bit of that version, which no checksum covers in the row format. Pebble then took the table
for a columnar one and panicked, at every start. The test that flips a bit in each byte of the footer had chosen another bit of that byte.
The file system wrapper now reports any version but ours as corruption.

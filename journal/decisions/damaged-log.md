# A damaged log batch is not a torn one

## Problem

Format 1 had one checksum per batch, and dropped an invalid last batch as torn. Let A and C acknowledge
an entry while B lags. After one bit flip in A's last batch, A and B formed a majority without the entry:
an acknowledged transfer was gone. Damage to any earlier batch retired the whole store.

The simulation missed this. It flipped bits at uniformly random offsets, which almost never hit the few
hundred bytes of the last batch, and it accepted any retirement of a damaged store.

## Options

An explicit-state model of one range with three voters compared the rules: 10 scenarios passed in
86 million states, and each of 27 removals of a rule had a counterexample. It also covered old copies of a disk.

| Option | Result |
|---|---|
| An invalid last batch is torn | Loses the entry |
| It is always damaged, with manifests but no stamps | Safe, but one torn write beside a dead node stops the range |
| Zeros mean "never written" | A zeroed sector loses the entry |
| A commit record after each sync | A second sync per commit; not built |
| One manifest | One sector can hold the only copy of a vote, so the store retires |
| Stamps, stamped filler, two manifests and floors | Chosen: no further sync or message per commit |

Decisions beyond the model:

- The stamp holds the segment number instead of a random salt. Content never occupies a stamp's bytes, so
  it cannot forge one. A recycled file's old sectors are its filler.
- Startup writes no record for a floor. The damage stays in the log, and each replay derives the same floor.
- A message that reports a floor to the leader was designed and dropped. A floor is in an earlier term than the
  leader's, so it suffices that a member without the first entry of the term counts as unhealthy.
- The migration rewrites the log in a second directory. Appending new segments to old ones would have left
  the old last batch unprotected until its truncation. It merges batches up to 1 MiB, as each costs a sync.

## Cost

`BenchmarkAppend`, format 1 → format 2, on a 32-core virtual machine with a load average near 40. Times are the
median (worst) of seven alternating runs, with recycled segments.

| Batch | Bytes written | With filler for a new file | Syncs | Encoding | Latency, µs | CPU, µs |
|---|---|---|---|---|---|---|
| 1 KB | 4,106 → 8,225 | 8,301 → 16,646 | 1.002 → 1.002 | 0.9 µs | 612 (757) → 526 (652) | 211 → 187 |
| 30 KB | 32,836 → 32,899 | 66,419 → 66,585 | 1.008 → 1.008 | 5.4 µs | 681 (796) → 586 (778) | 225 → 226 |
| 250 KB | 254,437 → 263,168 | 502,139 → 526,336 | 1.060 → 1.062 | 55 µs | 1,165 (1,477) → 1,038 (1,223) | 454 → 488 |

The differences in time are noise. Two earlier series showed format 2 about 25% slower, even at 30 KB, where it
writes the same bytes. They appended zeros, which a virtual disk may skip, and always ran format 1 first.

At 10,000 transfers/s, the nodes used 271, 247 and 265 µs of CPU per transfer before, and 300, 244 and 222 µs after.

The real cost is the minimum of two pages: small batches write twice the bytes, and fill segments twice as fast.
Putting the second manifest into the next batch would avoid that, but not protect the last batch against the loss of its page.

## Tests

The fault `damaged_log` aims at sectors with content, half the time in the last batch, and forbids retirement. It catches ten
deliberate bugs. One survived 150 seeds at first: records without the floor. It matters only if a replica votes below its
floor and restarts before the new leader's entries arrive, so the fault now restarts it at that moment.

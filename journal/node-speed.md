# Speed of the node

## Problem

The baseline saturated at about 110,000 transfers/s with half of 32 vCPUs idle, at 150 µs of CPU per transfer,
of which the nodes took 86. The goal is ten times PostgreSQL, about 240,000/s at a p99 of 50 ms.

## How it was measured

With `perf`, and with temporary histograms of loop batches, rounds, log writes and round trips. The machines
were noisy: on some hosts the vCPUs waited for a sixth of the time, and equal runs differed by a third. **Only
the total (`baseline.md`) has three alternating runs. Most changes below were measured together, or once, so
their own gains are not established.** The evidence for each is the profile or the stall that it removed.

## Changes

| Commit | Change | Evidence |
|---|---|---|
| `b10689c`, `58863b7` | Apply entries in jobs, instead of a fork-join that blocks the loop | Rounds of 10 to 60 ms delayed appends and timestamps |
| `38baa48` | Followers apply in rounds of 10 ms | Not isolated |
| `950acf2` | Buffer writes only append; indexes catch up on a read | Tree searches were 9% of CPU |
| `09a5cb4` | `GOGC` 50 instead of 400 | Page faults were 23% of CPU while the heap grew |
| `9347d07` | Huge pages | A random read takes 240 instead of 406 ns. End to end, 84 against 89 µs in one pair of runs, which is noise |
| `125c850` | Locks indexed by unmixed timestamps, keys inline | Go maps were 8% of CPU |
| `0a41107` | The leader evaluates the request key, and followers take its outcome | The lookup was 6% of CPU on three replicas |
| `79d2e6d` | One key filter per range | The leader's lookup alone grew to 8 µs with level 0 |
| `e5f6137` | The sealer's scans run beside the tail's writes | Each held the tail for 10 to 25 ms |
| `19050b7` | Cached accounts survive a split | A split after 90 s at 150,000/s gave rounds of 600 ms and 36,533 failed calls |
| `e08425a` | A split keeps the buffer's order | p99 at 140,000/s was 97 ms over 120 s on a busy host before, and 50 ms over 45 s after |

`L0CompactionThreshold` 32 against 8 gave 96 against 108 µs on the nodes over 50 s, but it doubles the cost of an
uncached account against 16, which is the choice.

## Tried and dropped

| Option | Result |
|---|---|
| gRPC streams between processes (`b444518`, removed by `536827f`) | Three alternating runs of a round trip, CPU in µs. 200 bytes: 83, 115, 116 against 65, 89, 83 for framed TLS. 64 KiB: 968, 886, 834 against 539, 536, 461 |
| Prefetching locks and accounts (`12ae592`, removed by `a6ac24f`) | Nodes 85, 86, 69 µs against 86, 73, 71 without. Not worth assembly code |
| Writing small frames from the loop (a patch) | p50 13.8 against 11.4 ms at 25,000/s; 5.8 against 6.0 ms when idle |
| One entry in flight per range; `GOGC` 150 (patches) | No gain in one run each |
| Bloom filters by account prefix (a patch) | Should speed up uncached accounts, but Pebble's `CheckComparer` requires that a prefix stays one without its leading bytes. It needs keys that end in their suffix length. Not measured |

Three ranges per table instead of six had a lower p99 in one noisy pair of runs and the same in another.

## Wrong guesses

- A lazy index looked free, but the sealer's first scan then sorted a whole buffer. A scanned range now keeps
  its order as it is written. The same stall came back at every split of the tail.
- We blamed the code for the first run on each fresh machine. It was the host backing guest memory, at about
  10 ms per huge page.
- Short runs hid the two worst stalls, which both came from splits.

## Not built

- **Followers that apply the leader's writes to accounts too.** It would save up to two thirds of the apply cost,
  but a new leader would start with no cached account.
- **Several event loops per node, or one entry for several ranges,** which thousands of active ranges need.

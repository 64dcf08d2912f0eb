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

## From 115,000 to 215,000 transfers/s

A profile after a minute at 100,000/s gave, of the nodes' 89 µs: applying 35, compactions 22 and flushes 10. Applying was
nearly all cache misses, about 80 lines per transfer and replica, because a range's rounds move between cores.

Each row is against the commit before it: three alternating runs of 6 s on 32 vCPUs, with 500,000 accounts. Such runs end
before compactions begin. The first run of the first five rows was on a busy host.

| Commit | Change | Load | Nodes' CPU before, µs | After | Verdict |
|---|---|---|---|---|---|
| `0d00299` | Recent evidence commits in a bit set, instead of a lookup | `peak`, 150,000/s | 91, 89, 92 | 87, 91, 91 | Noise; it removed Pebble seeks from the tail's thread |
| `dcb2485` | Radix sort, and 12 key bytes per item | the same | 87, 91, 91 | 89, 89, 89 | About 2% |
| `b522acb` | Locks and accounts at consecutive addresses | the same | 89, 89, 89 | 85, 83, 82 | 6% |
| `a37839c` | Linear probing in the account cache, and preloading | the same | 85, 83, 82 | 80, 75, 76 | 8% |
| `510b1db` | Prefetch for 32 operations | the same | 80, 75, 76 | 73, 72, 73 | 5% |
| `16bcc31` | Newest entries from the buffer alone | `mixed`, 80,000/s | 132, 131, 133 | 127, 128, 129 | 3% |
| `b17499c` | Fault in the heap ahead of its growth | the same | 127, 128, 129 | 131, 129, 129 | None here, where the host had already backed the memory |
| `e83218f` | S2-compressed entries | `peak`, 200,000/s | 59, 55, 56 | 54, 54, 56 | See below |

- **Compression is a trade-off.** The disk wrote 4.4 instead of 6.5 GB in every run, but p99 was 36, 41, 40 against 32, 31, 26 ms.
  It stays, because at 230,000/s the uncompressed logs took the disk to 700 MB/s before the large compactions began, and because it
  also shrinks the tail's traffic and the retained log. Two minutes without it were not measured.
- **`147ff6f`: twice the flush size and twice the depth of level 0.** Compactions wrote 1.0 GB for 10 million transfers, against
  2.7 GB for 7.5 million (one run each). Statements seek in more sublevels, and a restart replays more.
- **`c2eb5dc`: the heap limit.** With 10 million accounts the live heap reached it, because without cgo Pebble's cache is on the Go heap
  and was subtracted as well. The collector took 15% of the CPU time and 100,000/s was refused in bursts. Afterwards it took 1% (one run each).
- `97b01d2`, `e33b144`, `b427ef7` and `cc34385` each answer a stall seen in one profile. Their own gains were not measured.

The gateways' changes are in `latency.md`. In total, with 200,000/s offered for 6 s to three gateways and 200,000 accounts, alternating:
`baseline` committed 14,058, 9,545 and 34,000/s, because it collapses under that overload; `e2b65ec` committed everything, at a p99 of
75, 41 and 36 ms and 72, 73 and 71 µs.

### More wrong guesses

- Prefetching had been dropped as useless. The totals of noisy runs had hidden it, and pooled objects left it too many lines to load.
- We expected recompacted evidence to be the compactions' main cost. It was a tenth; the random rows were the rest.
- A few accounts that evicted each other from a half-empty cache looked harmless. Each miss is a scan, and a scanned range keeps its
  buffer sorted, so every replica paid 3% for them.
- `peak` at 240,000/s collapsed for 40 s in one run of `feff226`, and we suspected the disk. It did not recur after late commits on a hot account
  stopped taking quadratic time (`scale.md`), but that cause is not confirmed.

## The evidence tail was the slowest prewrite

At 240,000/s its prewrite had a p99 of 48 ms, and the others 22 ms. With two entries in flight, each grew to about 200 KB.

- **Wrong first step:** more entries in flight alone made it worse (97 to 115 ms). A round applied at most 64 KiB or one entry, and the tail
  got about 450 rounds a second, so it had kept up only because its entries were large.
- **`9ea9b7f`** allows 16 entries of 32 KiB in flight, and 256 KiB per round. Against the commit before it, alternating, at 240,000/s for 10 s:
  p99 79, 57, 77 against 394, 201, 145 ms, and p50 33, 23, 26 against 80, 26, 27 ms. `mixed` at 25,000/s did not change.

`TestFollowerCampaignsWhileEntriesAreQueued` then failed its precondition, because its entries no longer filled a round. They now
follow the limit, and the test still fails without its fix.

[Pinning the loops](cpu-affinity.md) followed. In total, at 150,000/s for 6 s, alternating: `baseline` committed 107,101, 97,505 and
105,971/s with timeouts, at 147, 154 and 146 µs; `8aac5ac` committed everything, at a p99 of 44, 41 and 49 ms and 100, 99 and 98 µs.

## The disk is the next limit

Runs at 250,000/s held a p99 of about 40 ms for up to 105 s. Then log writes took 25 to 140 ms, and p99 over the two minutes was 131 ms to 5 s
in four runs, two of them with failed calls. A fifth run had 43 ms.

| Guess | Test | Result |
|---|---|---|
| Deleting sstables blocks the disk, which is mounted with `discard` | `TargetByteDeletionRate` of 64 MiB/s | The same stalls |
| The page cache | `O_DIRECT` for the log | The same stalls |
| Bursts of flushes and compactions | Limits of 110 and 60 MB/s per node | This was the fifth run. But the disk's rate per 10 s was the same as without, so we credit the host, and dropped it. |
| The disk is throttled | `dd` for 20 s | 2 GiB/s for 5 s, then 480 MiB/s |

We had taken the limit for 1 GB/s, from short tests. Two minutes at 250,000/s write 70 GiB, which is about all that the disk allows.
The logs are nearly half of that, and are mostly digests, signatures and Merkle paths, which do not compress.

With 10 million accounts and 5 GiB per node, compactions also read from the disk. 180,000 and 175,000/s had a p99 of 86 and 244 ms (the
second with the first two options above). Those runs also showed the loop blocked for up to 200 ms while it closed a snapshot,
which `511c7d6` moved to the background; its own gain was not measured. Still left: the search for a split key scans the range twice.

## Followers that copy the leader's writes

`9585c21`, removed by `b658540`. The leader ships each entry's rows and lock changes, compressed. A follower copies them without
evaluating, and rebuilds its locks from their rows when it must lead or the writes do not arrive. It passed 150 simulation seeds, which
compare the replicas' checksums.

`peak` at 150,000/s for 6 s, alternating, on a host so busy that the vCPUs waited for up to 18% of the time:

| | Committed per second | Nodes' CPU, µs |
|---|---|---|
| Every replica evaluates | 150,050; 138,386; 150,090 | 54, 70, 65 |
| Followers copy | 89,526; 115,938; 110,951 | 80, 75, 76 |

Copying lost every pair, although the host makes the margin uncertain. It was not profiled. The likely causes are that every row and lock
crosses the network a second time, and that the leader's thread encodes and compresses them. A new leader would also start with no cached
account. Every replica still evaluates, and takes only the request key's outcome from the leader (`0a41107`).

## Not built

- **Size-tiered compaction,** which Pebble lacks. Compactions are 27% of the nodes' time with 10 million accounts.
- **Evidence in append-only files.** Most evidence already enters the last level directly; `storage-engine.md` compares value separation.

## Checking the optimisations again

`peak` at 200,000/s for 4 s, three alternating runs, with one optimisation switched off. The figures are the nodes' CPU time in µs.

| Optimisation | With | Without | Verdict |
|---|---|---|---|
| Prefetch hints | 58, 66, 66 | 64, 72, 75 | Kept |
| The filter of recent evidence | 80 (fresh memory), 58, 58 | 62, 59, 61 | Kept |
| The radix sort | the same runs | 58, 57, 59 | Removed, although a profile gave it 2% |

[Huge pages](huge-pages.md) stay. [Spinning](cpu-affinity.md#blocking-instead-of-spinning) and most [generated codecs](api-encoding.md) were removed.

## Against `bfd9a3f`

Three alternating runs with 200,000 accounts, just before `6ff89e6`. The old commit has fixed CPUs and spins; the new one has its defaults.

| | `bfd9a3f` | New |
|---|---|---|
| `peak`, 200,000/s: CPU, µs | 87, 83, 88 | 99, 94, 94 |
| p99, ms | 30, 85 (busy host), 28 | 42, 35, 34 |
| `mixed`, 25,000/s: CPU, µs | 478, 478, 480 | 531, 509, 514 |
| p50, ms | 6.3, 5.8, 6.3 | 6.1, 6.3, 6.3 |
| p99, ms | 19.8, 18.8, 18.1 | 15.1, 12.9, 15.9 |

**CPU time rose by 8%, and the limit was 5%.** The gateways use less, and the nodes 15 to 32% more. Most of that is the price of
[keeping rounds off the loop](../measurements/failover-time.md#the-loop-waited-for-the-disk). To run a round there again, we would have to prove beforehand that it reads nothing from disk, for
every operation of every table. That was not built. The rest of the profile is flat: applying 34%, flushes 19%, the loop 11%, compactions and the collector 4% each.

## Long runs

Short runs misled us again. For 4 s with a million accounts, the code just before `6ff89e6` held `peak` at 250,000/s (p99 47 ms, 87 µs), `mixed` at 160,000/s (39 ms)
and `mixed` at 100,000/s with a round trip of 3 ms (46 ms). Over two minutes, `6ff89e6` was overloaded by `peak` at 200,000/s and by `mixed` at 150,000/s, from the first 15 s on.
**That is a regression:** commits before `bfd9a3f` sustained 215,000 and 160,000/s, with fixed CPUs and on memory that had been touched before.

The cause was not isolated. The nodes reached their memory limit, and logged about 80 loop pauses per run, of up to 200 ms. The longest had 8,000 to 14,000
page faults, so they were in the part of the heap that has small pages and is not faulted in ahead. Archiving and compactions also begin only in a long run.

`peak` at 130,000/s had no error, but a p99 of 51 to 422 ms per 15 s, on a host that withheld 1.4% of the CPU time. The nodes used 111 µs, against about 60 in short runs. A profile of
the whole machine after 100 s was flat, and a third idle. `mixed` at 80,000/s held 22 to 30 ms. [Later runs](../measurements/sustained-rate.md) isolated the heap and archiving.

With `MADV_COLD`, at most 18 huge pages were partly released in the test of [huge-pages.md](huge-pages.md#released-parts), and the largest node had 905 of 1,024 MiB.

A second run of `mixed` at 80,000/s for two minutes, at `b0c50f6` on another machine of the same type, had p50 11.5 and p99 45.8 ms, and 282 µs of CPU time per transfer,
174 of them on the nodes. Its last 20 s had a p99 of 103 ms.

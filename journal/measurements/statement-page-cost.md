# The cost of a statement page

**Problem.** With [details in entries](../decisions/details-in-entries.md), `app` at 60,000/s still had a read p99 of 611 to 1,360 ms on 32 vCPUs, with a third of them idle.

## Profile

`perf` of `app` at 11,000/s on 4 vCPUs, in µs per transfer, which has one page of 25 entries and two balances. The second run had 60,000 accounts instead of 100,000, and was longer.

| Work | Before | With the page cache |
|---|---|---|
| A leader's scan of hot entries, inside its range's round | 29 | 11 |
| Other reads in rounds | 8 | 10 |
| Scans of the archive | 13 | 9 |
| Gateway loop: decode the page | 4 | 4 |
| Gateway stream: build and encode responses | 11 | 13 |
| Client: decode responses | 9 | |

Copying 1.5 KB from a cache and encrypting it and its 3.3 KB of protobuf takes about 6 µs, which is the roofline. The scan was the largest part, and the only one that delays writes:
each run that has an entry of the account costs a `pread`, the decompression of a page and a search in it.

## Changes

| Change | Gain |
|---|---|
| **A cache of each account's newest page on its leader.** A read extends the page from storage, and stops at the page's sequence number. | Reads in rounds: 37 to 22 µs |
| **Up to 8 reads of the archive per job.** A job holds one of 16 slots until the loop's next batch, so the rate followed the loop's latency instead of the disk's. | Not timed alone. In simulation, over twice the reads per job delay. |
| Result buffers sized from the previous reads | Growing them had taken 2.6 µs |
| One allocation for all texts of a page, and its date formatted once | 5 allocations; the date saves 2.1 of 9.4 µs in `BenchmarkPageResponse` |

All together, `app` at 60,000/s for 24 s on 32 vCPUs, alternately. The host delayed the CPUs by 1 to 99 s per run in all, less from run to run.

| Commit | Transfers: p99, ms | Reads: p99, ms | Nodes' CPU per transfer, µs |
|---|---|---|---|
| `baa3c08d` | 234, 127, 71 | 457, 184, 82 | 197, 199, 201 |
| `82a4e515` | 65, 91, 49 | 71, 123, 55 | 183, 179, 175 |

The benchmark's 200,000 pages fit in the caches. A bank's millions do not, and its first read of a day costs what the first column shows.

## Not built

| Option | Why |
|---|---|
| Update the cached page with each write | Every transfer would pay a cache miss and a copy, read or not, and the apply path would have to keep the cache right. |
| Cache pages on gateways | It would save the archive's round trip too. But each gateway would hold and miss every page, and would have to learn of recoveries with loss. |
| Pass encoded entries through to protobuf | This was the first guess. The profile gives it about 8 of 325 µs, and it needs a second encoder beside those of protobuf and JSON. |
| Decode without copying in the client | A retained reference would keep its whole message of up to 1 MiB in memory. |

# Long runs on one machine

## Problem

The highest figures, such as `peak` at 400,000/s, came from runs of 8 s, which end before archiving. The goals ask for five minutes or 40 million transfers.

## Runs

`kalden bench` with default settings and `--ramp 3s` on 32 vCPUs. **Each row is one run,** and all were verified. The wait is the time for which the vCPUs waited for the host.
None of these builds has the search indexer.

| Commit | Load | Length, s | p50; p99, ms | Failed calls | CPU, µs | Disk, bytes | Wait, s |
|---|---|---|---|---|---|---|---|
| `e0b9f342` | `peak`, 280,000/s | 145 | 45; timeouts | 1,613,881 | 79 | 2,193 | 183 |
| `e0b9f342` | `peak`, 220,000/s | 185 | 20; timeouts | 829,674 | 90 | 2,222 | 186 |
| `64202118` | `peak`, 200,000/s | 200 | 23; 108 | 0 | 93 | 2,208 | 172 |
| `e0b9f342` | `mixed`, 170,000/s | 45 | 16; 35 | 0 | 134 | 1,799 | 1 |
| `e0b9f342` | `mixed`, 170,000/s | 240 | 57; 724 | 1,721,528 | 147 | 2,135 | 96 |
| `c2ebf574` | `mixed`, 140,000/s | 286 | 15; 30 | 0 | 161 | 2,062 | 14 |
| `e0b9f342` | `app`, 90,000/s | 40 | 151; 1,473 | 1,848,665 | 230 | 3,521 | 4 |
| `e0b9f342` | `hot`, 100,000/s | 30 | 12; 24 | 0 | 97 | 1,593 | 3 |
| `e0b9f342` | `hot`, 200,000/s | 30 | 15; 33 | 0 | 74 | 1,767 | 5 |
| `64202118` | `hot`, 180,000/s | 223 | 27; 132 | 0 | 94 | 2,022 | 85 |
| `e0b9f342` | `cards`, 110,000/s | 40 | 38; 125 | 0 | 213 | 4,757 | 11 |
| `e0b9f342` | `cards`, 90,000/s | 15 | 65; 256 | 0 | 227 | 4,016 | 39 |

The manual's figure for `app` at 60,000/s is from `20b3cd89`. Its comparison of releases is of `9867983` and `c2ebf574`.

## With the search index

`1709dbb5` and `0cbb2bba` ran `app` at 60,000/s and `peak` at 200,000/s alternately for 8 s. The first was meant to be the build before the index, but **both have it**; `a4ed861c` would have been right.
The runs therefore give the manual's figures with the index, and no measure of its cost. `app` took 331 to 344 µs per transfer, against 340 in the long run without the index.

## What limits the rates

- **Short runs mislead.** `mixed` at 170,000/s held for 45 s, and failed in the long run on a busier host. We guessed the first long rates from short runs, and five of six were too high.
- **A burst of writes comes after about 30 million transfers.** With `peak` at 200,000/s, writes rose from about 400 to 629 MiB/s for 10 s, and the p99 from 30 to between 117 and 157 ms for 30 s,
  while the host withheld nothing. `hot` had 566 MiB/s and 356 ms. Both overloads of `peak` began at 30 to 37 million transfers.
  The size fits the first merge of archived entries, which is not paced, and which the three nodes run together on one disk. No experiment has confirmed that cause.
- **`cards` is limited by both the disk and the CPUs.** At 150,000/s it would need 680 MiB/s and all 32 vCPUs.

## Not built

- **Pacing merges.** A store runs one small merge per tier at a time, so a slow merge of the archive would delay those of hot accounts. It needs its own design and several long runs.
- **Small changes for `cards` and `mixed`.** The nodes' profiles, at 8,000 and 15,000/s on three vCPUs, are flat. System calls take 20 to 24%, and no other function over 4% by itself.
  The lookup of a cell's version takes 4% with its callees, and it is the check that prevents a second capture.

## With the search index

Three alternating runs compared `ded2d38d`, which has neither the index nor the present [pacing of connections](../decisions/reads-beside-transfers.md#work-outside-admission-control-on-a-saturated-gateway), with `532f3ad3`.
No call failed. The host withheld much CPU time during the first run of `ded2d38d`. No difference exceeds the variation.

| Load | p99 before, ms | p99 after, ms | CPU before, µs | CPU after, µs |
|---|---|---|---|---|
| `app`, 60,000/s for 15 s | 363, 42, 26 | 41, 35, 28 | 300, 339, 322 | 329, 338, 332 |
| `peak`, 200,000/s for 10 s | 38, 33, 26 | 41, 31, 28 | 74, 75, 71 | 76, 73, 66 |
| `BenchmarkJSONTraffic` | 42, 33, 33 | 38, 35, 28 | | |

The oracle's loss, orphan locks and a split of the tail stalled `9867983` for at most 10, 9 and 15 ms, and this release for 13, 14 and 15 ms, in six alternating trials each.

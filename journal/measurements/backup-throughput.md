# The backup's writer fell behind on separate machines

## Problem

On separate machines with a round trip of 3 to 4 ms, `kalden backup run` was 56 s behind after 20 s at 120,000 records/s and a ramp to
60,000 transfers/s. Its process used 75% of one core. An attached backup that lags delays every receipt.

## Cause

A round copied eight bundles of 256 records at a time. Each took three round trips (the gateway, the journal, the evidence tails) and then
two files, each with a sync of itself and of all its directories. With 2,048 records in flight, latency bounded the rate.

## Choice

A round copies 64 bundles at a time, and four consecutive bundles share one call. Admission control counts a call as one page whatever its
size, and guarantees only eight pages per gateway beside online calls. More workers with small calls would therefore wait there.
That follows from the code: the two changes were not measured separately. The reads still pass the [pacers](../decisions/background-work.md).

The first backup of 366,606 records from an idle `kalden dev --round-trip 4ms --evidence-tails 4`, where the cluster and the writer
shared three vCPUs of a busy machine. Four runs each, the last three alternately:

| Version | Scan for refusals | Export of the log | Records/s of the whole round |
|---|---|---|---|
| 8 workers, one bundle per call | 0.9 to 1.2 s | 7.4, 5.1, 6.1, 6.6 s | 43,000 to 60,000 |
| 64 workers, four bundles per call | 0.9 to 1.2 s | 3.4, 3.3, 3.6, 6.0 s | 51,000 to 86,000 |

That misses the target of well over 100,000 records/s. Beside a running writer, 5,000 transfers/s had a p99 of 116, 80 and 83 ms before,
and of 94, 87 and 104 ms afterwards, which is too noisy to show a difference.

## What remains

- The scan for refusals precedes the export, and reads one page of 4,096 rows at a time, because each page extends the attestation of the
  previous one. That bounds a round to about 330,000 records/s at this round trip. The two stages could overlap.
- Two thirds of the writer's CPU time is in the kernel, for two files per bundle. Packs of many bundles would need fewer files and syncs.
- A round covers the whole backlog, so nothing is released during a catch-up. The writer would have to collect checkpoints during a long round.

## On separate machines

Beside 60,000 transfers/s of `app`, the writer stored 8 to 15 MB/s, about half of the log's growth. Its machine lost half of its CPU time to its host, and its disk did 600 to 900 flushes/s.

Each file takes five syncs, four of them of directories, so the first guess was that the flushes were the limit. A version in which concurrent writers shared each directory's sync
stored 5 to 16 MB/s with as many flushes per byte: the kernel had merged them already. It was not kept.

The scan for refusals is a second limit. After a restart with a backlog of 240 s, it ran for 55 s before the first bundle was copied. A first backup of 24 million records was still scanning after 160 s, beside an overload.

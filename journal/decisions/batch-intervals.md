# Larger batches at high load

## Problem

At 170,000/s of `mixed`, frames, syncs and thread wake-ups took about 30 of 141 µs per transfer. Full [cohorts](cohorts.md) start at once, and disperse after their first round trip.

## Options

`kalden bench --workload mixed --rate 170000 --accounts 200000 --duration 6s --ramp 2s` on 32 vCPUs. The variants were switches in one binary, with **only two runs each**.

| Variant | CPU per transfer, µs | p50, ms | p99, ms |
|---|---|---|---|
| None | 137, 134 | 15.0, 13.9 | 34, 30 |
| **Gateways' batches 600 µs apart** | 128, 121 | 15.7, 13.7 | 36, 30 |
| **The Go client lingers 1.5 ms instead of 0.2** | 128, 126 | 14.8, 13.7 | 34, 29 |
| Nodes' batches 400 µs apart | 128, 123 | 19.6, 16.5 | 44, 34 |
| Cohorts of 2,048 instead of 512 | 133, 130 | 18.1, 16.5 | 41, 32 |
| All four, with 600 µs on nodes | 112, 107 | 24.7, 22.1 | 44, 39 |

The two that add no latency were kept. Both delays now grow with the calls in flight, so a single caller never waits.
At 200,000/s they saved only 5 of 126 µs in one pair of runs, probably because a gateway's batch then takes over 1 ms anyway.

Replicas also issue the prefetches of 24 writes in one loop, so that their TLB misses overlap. Decoding and prefetching fell from 5.1 to 3.3 µs per `peak` transfer, in one profile each on six vCPUs.
The write-back buffer finds an account's newest entry by its key prefix; that was not measured by itself.

## The goals were missed

- **`peak` at 400,000/s** ran for 8 s in two runs, with a p99 of 58 and 46 ms, at 58 and 55 µs. Before, one run had 76 ms at 61 µs, and one on a fresh machine was overloaded.
  These runs end before archiving, and already write 450 MiB/s. With archiving's 1.8 KB per transfer, this disk allows about 280,000/s.
- **`mixed` at 200,000/s** with a million accounts took 128 µs. Runs of 42 and 72 s each had an overload of about 10 s, in which about 400,000 calls failed.
  One with `--ranges 8` had no failure, and a p99 of 75 ms. All seven loops were 73 to 93% busy, and a sixth of the CPU time was idle.
  The profile is flat: allocation has 12 µs over all processes, the scheduler 6, and no other function over 4.

# Goodput behind a backlog of locks

## Problem

Once `peak` at 340,000 to 400,000/s fell behind on 32 vCPUs, it stayed at 127,000 to 197,000/s, with up to half of the CPU time idle. That host was busy, and the ledger had a million accounts.
The resolver took 0.75 cores of the loops, because it visited every lock older than 250 ms at each tick. Pebble's compactions took 1.3 cores.

## Changes

1. A long search that finds no orphan postpones the next, unless an owner is down. A search for expired holds skips the locks if none is a cell's. The last sstable of a flush of evidence grows with the late rows.
2. A gateway's window exceeds 8,192 only as far as its usual latency needs. It was 24,576 here, and each flush wrote the locks of all those transfers.

## Result

`peak` at 500,000/s offered for 12 s, with 200,000 accounts on a quiet host. **Each row is one run**, and the collapse above was not repeated.

| Variant | Served per second | CPU per transfer, µs |
|---|---|---|
| Before | 346,000 | 78 |
| The first change | 370,000 | 74 |
| Also a fixed limit of 8,192, which the second change yields here | 415,000 | 65 |
| The first change, without gateway shards | 390,000 | 70 |

We expected the larger last sstable to remove the compactions. They stayed at 3.2 µs, so the rows of locks are their likely cause.
Shards did harm while the whole machine was saturated. Their threshold is unchanged.

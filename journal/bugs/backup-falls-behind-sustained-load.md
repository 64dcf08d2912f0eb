# The backup fell behind a sustained load without bound

**Found by** the independent test of overload, a model. An earlier run on separate machines had shown it, and [blamed the writer's disk](../measurements/backup-throughput.md).

**How it showed.** With 1,000 transfers in flight and no failed call, the lag grew to 20 s within 60 s. A disaster loses the whole lag.

**Cause.** The backup's reads were background work. Under load the pacers fall to 16 MiB/s, or twice the online writes of one process. A node charges each record
200 bytes plus its size, and the indexer and archiving share that rate.

**Fix.** The rounds that extend a backup bypass the pacers. They read each new outcome once, so the transfers themselves bound that work. The first round, repairs and the copy of a
partial backup's history stay background work. The writer marks its calls with a gRPC header, because gateways of earlier releases reject unknown fields. The calls still pass admission control.

**Rejected.** A higher floor would also speed up audits and repairs, and any constant is too low for some load. An exemption for the attached backup would leave copies with `--no-attach` behind.
One for recent records would never let a backup catch up after a long stop.

**Tests.** `TestOnlyTheFirstRoundAndRepairsYieldToTransfers`, `TestHeaderSelectsTheUnpacedBackupReader` and `TestUnpacedBackupReaderBypassesThePacers`.

## Cost

Three nodes, a gateway, the writer and the load shared four vCPUs of a busy machine, so the latencies are noisy. `kalden bench --workload mixed` adds two reads per transfer.
The runs of 30 s alternated, and each cell lists all of them.

| Load | Version | Largest lag, s | p99 of transfers, ms |
|---|---|---|---|
| 18,000 transfers/s | Paced | 2.7, 10.5, 2.8 | 106, 4,989 with 19,929 failed calls, 51 |
| | Unpaced | 2.3, 2.3, 2.4 | 172, 82, 89 |
| 25,000 transfers/s, which saturates the four vCPUs | Paced | 11.1, 15.9, 14.2 | 120, 289, 261 |
| | Unpaced | 5.5, 4.2, 17.1 | 526, 310, 4,989 with 27,007 failed calls |
| 18,000 transfers/s, with the writer paused for 16 s | Paced | 27.6, and 13.4 at the end | 68 |
| | Unpaced | 21.8, and 2.5 about 6 s after the pause | 192 |

The closed loop of the original script, one run each, had 36,000 transfers/s with a lag of 20 s before, and 32,500 with at most 2.3 s afterwards. Its slowest transfer then took 0.13 s.

So a backup that keeps up takes about a tenth of the capacity that transfers had, and raised their p99 by about two thirds in the two pairs without an overload. A catch-up tripled it.

On an otherwise idle machine of 32 vCPUs, three nodes and four gateways ran `mixed` with 200,000 accounts for 25 s, three times alternately. No call failed, and every run verified.
The lag was sampled each second, also while the accounts were opened and funded.

| Transfers/s | Version | Largest lag, s | p50 of transfers, ms | p99, ms |
|---|---|---|---|---|
| 25,000 | b2df62df | 11.1, 20.4, 7.2 | 14.8, 11.2, 10.8 | 77, 22, 25 |
| | Unpaced | 4.3, 3.0, 3.0 | 14.5, 11.4, 10.8 | 52, 31, 27 |
| 70,000 | b2df62df | 20.4, 24.0, 21.4 | 12.9, 14.5, 13.4 | 49, 54, 32 |
| | Unpaced | 4.6, 4.4, 4.6 | 18.1, 17.7, 19.0 | 57, 71, 49 |

At saturation the lag still rises, and in an overload admission control makes the backup yield, so it falls behind until the overload ends.

# The readers of the log stalled on a large ledger

## Problem

On 408 million records with 15 tails, the search index made 1,000 to 3,000 records/s and logged nothing. A new backup stored no record in 100 s.
The first 180 million records were openings at 500,000/s, with a funding of 125 postings after every 125.

## Causes

Both were found by reading. The small runs below show the same effects, less strongly.

**The index.** It read 8,192 records by scanning the interval of their start timestamps, one tail after another, up to 8 MiB. At 500,000 records/s, that interval holds
all records that were in flight with them, so the limit ended the scan in the first tails. The missing records were read singly, up to 256, and the batch ended at the next gap.
A step thus read up to 32 MiB in dozens of round trips, and kept a few hundred records.

**The backup.** A round first scanned all evidence for refusals, 4,096 rows per call and one call at a time, because each extends the attestation of the previous one.
That is 100,000 calls for this ledger. Any failed call began it again. Each later round still made one call per tail in sequence.

**The feed and the backup's records** took one operation per record on the tail's only thread. The Go client dropped its read-ahead at every page that ended at its limit in bytes.

## Options

| Option | Verdict |
|---|---|
| Scan all tails at once | Not built. It needs no new operation, but still reads whatever was in flight with the requested records, so small pages of a busy ledger waste most of their bytes. |
| Send each tail the IDs from the journal | **Chosen.** The node steps forward while the IDs ascend, and seeks otherwise. It needs cluster version 6; until then the gateway sends point reads. |
| Sort those IDs | Not built. A limit in bytes must cut in the order of the log, or a reader keeps nothing of a full response, as before. |
| Cache pages at the gateways | Not built. Clients spread their pages over the gateways, and a cache must notice every range recovery. Packs serve that purpose. |
| Divide the scan for refusals among several calls | Not built: the attestation and the repair of a segment depend on one order. Instead, a page skips 16 times as many rows, a call joins pages, and the export runs beside the scan. |
| Raise the pacer's weight with the lag | Not built. A reader at the end of the log reads each record once, whenever it does so. Pacing it only adds lag, so it now bypasses the pacers, as the backup's rounds did. |

## Results

One machine of 32 vCPUs (AMD EPYC), six nodes, four gateways, 15 tails and `--round-trip 4ms`. Three alternating runs each. The changes were not measured separately, but each row depends on one reader.

| Catching up on 2.02 million records of `bench --workload peak --accounts 2000000` | Before | After |
|---|---|---|
| `search rebuild` until a trial balance | Over 15 s in all runs | 6.5 to 6.8 s: 300,000/s |
| `backup run --once` to a local disk | 13.7 s, and twice over 15 s | 6.4 to 6.9 s: 300,000/s |
| `kalden feed` | 74,000 to 85,000/s | 102,000 to 108,000/s |

| `bench --workload peak --log-readers --rate 60000 --duration 12s`: lag in s, p50 and p99 | Before | After |
|---|---|---|
| Backup | 2.9 to 3.2; 3.6 to 4.4 | 1.7 to 1.8; 2.0 to 2.1 |
| Searches | 11 to 12; 13, with failed calls | 1.9 to 2.1; 2.3 to 2.4 |
| Feed | 10 to 12; 10 to 13 | 2.0; 2.2, but **once 10.6; 12.2** |
| Transfers, p99 in ms | 83 to 96 | 67 to 71 |

The slow feed was first taken for the pacing of records over 10 s old, but it stayed slow after the load had ended. The client set its read-ahead from the duration of its last read by cursor,
which may have waited 2 s for a release, and a consumer that stays behind makes no further one. A test reproduces that, and the limit now grows with each fast page. The benchmark was not repeated.

In the simulation, a stream of 10,000 records takes 4.3 round trips with 1 or 15 tails, with or without fundings. With 30 ms per S3 request, a round takes 10 requests in sequence instead of about 30.
A restarted writer of 70,000 records takes 42. It still rereads up to 1,024 bundles, now concurrently: that is what keeps a restart from hiding a loss which the store refused to record.

### At full size

`bank` on 180 million accounts and 27 nodes, without an attached backup. One run each; lag in s, p50 and p99.

| Load | Searches | Feed |
|---|---|---|
| 25,000/s | 1.4; 1.6 | 1.3; 1.5 |
| 60,000/s | 1.5; 2.3 | 1.5; 2.4 |
| 60,000/s, with faults | 1.6; **6.9** | 1.6; **7.8** |
| 60,000/s with cold caches, which overloaded the cluster | 3.2; 7.2 | **23; 27** |
| 120,000/s | 2.6; 3.6 | **17; 23** |

## What remains

- One feed consumer does not follow 120,000/s. It needs partitions. The lag in the run with faults was not divided among sealing and the readers.
- The indexer now writes once per batch instead of once per excerpt. That followed the benchmarks, and its gain is not measured.
- **500,000 records/s is missed.** One task parses the records for the index in order. The backup writes two files per 256 records. The feed's gateway and client convert each record to a message and to JSON.
- A feed consumer that is over 10 s behind is paced. Beside 60,000 transfers/s on one tail, only the pacer's learned rate lets it catch up.

## Packs, and the versions of the manifest

`logReader.queryLeaves` is the only read of sealed records, and `readRun` calls it with an interval of the log. A pack can answer there, with the tails behind it for the newest records.

A write-once bucket still gets a version of `manifest` and of `checkpoint` in each round. Three designs were considered, and each changes the backup's format, so the change waits for that of the packs:

| Design | Problem |
|---|---|
| `manifest` points to a key that changes every N rounds | A paused writer can move the pointer back to its own older round, because its successor's rounds have not changed the pointer. |
| A full key names its successor, and `manifest` is only a hint | Safe, but readers follow up to N keys, and the hint itself needs levels to stay below a million versions for years. |
| Each round creates one numbered object with its manifest and its records, and a listing finds the newest | It also makes a round one request. But the loss of the newest object looks like an older backup, and a paused writer can create a number again that was deleted. It needs a periodic floor in `manifest`, and a check of the lock after each creation. |

The last one suits packs, which merge those objects later. `checkpoint` then belongs to exports only.

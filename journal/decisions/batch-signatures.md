# One signature per record, or one per Merkle batch

## Problem

An Ed25519 signature takes about 25 µs, which was half of a gateway's CPU time per transfer and a fifth
of the whole system's. A record must still be signed when it is acknowledged, verify without any other
record, and fit in 365 stored bytes with the transfer's other rows.

## Options

Both are built: `signature_batch_size` 1 signs each record. In a batch, the signature covers the size and
RFC 6962 root of the records that are waiting at the end of one loop batch, so nothing waits for a batch
to fill. Each record carries the signature and its inclusion path.

Signing alone (`go test ./evidence -run '^$' -bench SignBatches`, one run on a busy machine):

| Batch size | 1 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| µs per record | 28.5 | 9.5 | 4.9 | 2.6 | 1.8 | 1.4 |
| Bytes before the record | 65 | 131 | 163 | 195 | 227 | 259 |

`kalden bench --workload peak --accounts 50000` for 3 to 4 s with 3 nodes and 2 gateways, on an otherwise
idle virtual machine with 32 vCPUs (AMD EPYC). Sizes alternated; each cell has all three runs, in µs of CPU
per transfer.

| Rate | Batch size | Gateways | Nodes | p99, ms |
|---|---|---|---|---|
| 80,000/s | 1 | 73.8, 70.8, 69.4 | 101, 100, 89 | 23, 26, 43 |
| | 4 | 41.7, 41.9, 43.0 | 100, 103, 105 | 49, 24, 37 |
| | 8 | 39.2, 38.6, 38.8 | 108, 105, 107 | 29, 33, 24 |
| | 16 | 35.9, 36.6, 35.0 | 106, 104, 104 | 34, 24, 28 |
| 150,000/s | 8 | 21.6, 21.8, 21.6 | 72, 71, 71 | 42, 42, 90 |
| | 16 | 20.1, 19.0, 17.9 | 77, 71, 68 | 47, 40, 53 |
| | 32 | 17.9, 17.4, 18.5 | 73, 70, 74 | 68, 49, 47 |

A stored transfer takes 238 bytes instead of 222 (`docs/guides/evidence.md`): block compression removes the
repeated signature and most of the path. With several evidence tails, the records are grouped by tail before
they are signed, to keep that effect; this case has not been measured. The offline verifier checks a shared
signature once, and takes 12 µs per record instead of 70.

## Wrong guess

I expected 8 to be best, because the path crosses the network and three Raft logs uncompressed. Batching
costs the nodes about 5 µs, but between 8 and 32 their CPU time does not change beyond the noise.

## Choice

Up to 16 records per signature. It saves 35 µs per transfer at 80,000/s; 32 would save 1 µs more at high rates
and lengthen every proof. The size is signed with the root, because different sizes can give a record the
same path, and a leaf must have one encoding.

Fewer than four waiting records get a signature each, so a lightly loaded cluster gives plain signatures. A
batch proof shows hashes of other customers' records, as a receipt's path does.

## Later: 64 records

[Record groups](record-groups.md) store no proofs, so the default became 64. In a profile of `peak` at 55,000/s through one gateway, Ed25519 then took 0.4 µs per transfer, against 2.0 to 2.6 in runs with 16.
Proofs in receipts, exports and backups are up to 64 bytes longer, and a gateway keeps 40 MiB of recent records instead of 32.

# Details in statement entries

**Problem.** A default page [read each entry's record](statement-details.md), mostly from the one leader of the evidence tail. `mixed` at 25,000/s had a page p99
of 356 to 485 ms on 32 vCPUs, `app` failed at 5,000/s, and one old evidence range without a majority failed every page that touched it.

## When an entry gets its details

Commit `93f93f8c` has all three options. Its "after sealing" sends a second write per entry 200 ms after the commit. It is a lower bound: it does not read the log,
keeps no cursor, and skips entries that are unnumbered or frozen. Three alternating runs of 6 s each, on 4 vCPUs. A compiler shared those during the `app` runs.

| Option | `peak` at 25,000/s: CPU per transfer, µs | `app` at 9,000/s: read p99, ms | Failed calls |
|---|---|---|---|
| Never: read the records | 115, 117, 110 | Timeouts | 152,363; 34,824; 146,459 |
| After sealing | 119, 129, 108 | 4,004; timeouts twice | 82; 4,513; 11,014 |
| **At commit** (chosen) | 111, 109, 112 | 89; 1,799; 1,070 | 0 |

Adding them later keeps them out of locks, which was its appeal. But most pages are of accounts that have just paid, and a busy account's whole page is younger than
the sealed log, so those pages still read records. Each row is also read and written a second time. At commit, the CPU time is within the noise.

On 32 vCPUs this change alone (`335bd290`) ran `mixed` at 100,000/s for 12 s with a p99 of 27 ms for transfers and 28 ms for pages, and `app` at 35,000/s with 34 and 35 ms.
[Cheaper pages](../measurements/statement-page-cost.md) continues from there.

## Encoding

Bytes of both entries of a transfer on one replica, from the real encoders: log entries of 32 transfers, and sorted pages of rows. The accounts have 16 characters, and a reference has 30 random ones.

| Option | Details | Raft log | Rows | With references: details | Raft log | Rows |
|---|---|---|---|---|---|---|
| None | 0 | 60 | 48 | 0 | 60 | 48 |
| The API's protobuf fields, which a gateway could copy | 36 | 78 | 67 | 100 | 111 | 132 |
| **Shared prefix with the own account, four bits per digit** (chosen) | 10 | 72 | 60 | 74 | 105 | 125 |
| The same after sealing | 10 | 109 | 60 | 74 | 142 | 125 |

Three replicas thus write about 70 more bytes for a plain transfer, and 370 with such a reference. Both accounts shared a log entry here, which stores
their reference once; in different ranges it takes about 90 bytes more. Compression closes more of the gap than expected: protobuf would add only 40 bytes. The compact form also keeps a plain
transfer's details within its lock's inline bytes, and saves a fifth of a cached page. Two flags are free, for example for an external ID.

## Rules

- **Details are optional in every entry.** Old entries need the read of records anyway, so entries with over 1 KiB of text use it too, and no row or page can grow without a bound.
  The bound is on the decoded text, because 128 counterparties with a shared prefix expand from 400 bytes to 8 KB.
- **The sender decides.** `mvcc` treats details as opaque and never consults the cluster version, so replicas cannot disagree. A range recovery may add them to an old entry, on all its replicas alike.
- **A read asks for them.** Proofs, which hash the signed records, and `amounts_only` pages do not receive them.
- **The audit** sums hashes, and a record does not show whether its entries have details. It therefore reads the entries first, presumes details from one transfer ID on, and keeps only the exceptions in a temporary table.
  Listing every entry without details would have taken gigabytes for an upgraded ledger.

# The costs of sealing, verifying and storing evidence

All figures are from an AMD EPYC virtual machine with 32 vCPUs that other work shared.

**Under load.** Two 66 s runs of `kalden bench --workload peak --accounts 100000 --rate 25000 --timeline 3s`,
with 3 nodes, 2 gateways and all clients on 14 vCPUs. *Sealing lag* is the age of the newest checkpoint's
timestamp, polled every 20 ms. p99 is the range over the 3 s intervals.

| Meanwhile | Sealing lag: median, maximum | Transfer p99 | Speed |
|---|---|---|---|
| Nothing | 1.15 s, 1.35 s | 17 to 46 ms | |
| `kalden audit` | 1.15 s, 1.32 s | 17 to 48 ms | 0.6 million records and 1.1 million entries in 22 to 23 s |
| `kalden evidence export` | 1.15 s, 1.31 s | 20 to 36 ms | 1.2 million records in 11 to 13 s |

With faults, in 8 s of that workload on 16 saturated vCPUs and with one signature per record:

| Fault | Maximum sealing lag |
|---|---|
| Tail split, and SIGKILL of the other gateway with locks held | 2.0 s |
| SIGKILL of the sealing gateway | 3.2 s |

Ordering and tree building take 0.23 µs of elapsed time per record (`go test ./internal/domain/sealer -run '^$' -bench SealRecords`).

**Verification** on 14 vCPUs, as a ratio to its signature checks alone: one Ed25519 check per batch, and
each record's batch proof. The last row is one run, and the others three.

```sh
go test ./evidence/verifier -run '^$' -bench . -benchtime 1x -records 10000000 -batch-size 16
```

| Records per signature | Records | Time | CPU per record | CPU ratio | Elapsed ratio | Peak memory |
|---|---|---|---|---|---|---|
| 16 | 1 million | 0.65 to 0.73 s | 8.1 to 8.4 µs | 1.34 to 1.39 | 1.36 to 1.55 | 160 to 257 MiB |
| 16 | 10 million | 6.6 to 6.9 s | 8.5 to 8.6 µs | 1.40 to 1.48 | 1.40 to 1.56 | 274 to 280 MiB |
| 1 | 1 million | 5.3 s | 72 µs | 0.97 to 1.07 | 0.95 to 1.00 | 139 to 230 MiB |
| 1 | 10 million | 53 s | 73 µs | 1.00 | 0.95 | 244 MiB |

Memory is bounded: at most 16 partitions are replayed at once, and one with over 200,000 keys is split on
disk. An export of the load above has 9 records per signature, and takes 12 µs of CPU per record.

**Stored size** per transfer and replica after a full compaction is the size of one node's tables divided
by the 1.5 million transfers in them, so it includes the openings of 100,000 accounts. The transfers have
one posting and no reference; a reference adds up to its length. These figures are of storage format 3, without [record groups](../../docs/internals/transactions.md#record-groups).

| Rows | One signature per record | Batch signatures (the default) |
|---|---|---|
| Evidence | 123.5 | 139.0 |
| Requests | 51.5 | 51.7 |
| Accounts and entries | 45.7 | 45.8 |
| Sealed log | 1.3 | 1.6 |
| **Bytes per transfer** | **222** | **238** |

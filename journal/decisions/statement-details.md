# The details of a statement's entries

An entry row has amounts and timestamps. Counterparties, reference and value date are in the evidence record, in another range.
`mixed` reads 0.4 pages of up to 10 entries per transfer, so fetching the records adds up to four reads to each transfer, nearly all on the
leader of the evidence tail, which every transfer also writes to.

| Option | Assessment |
|---|---|
| Copy the details into each entry | No further read. But every transfer would carry each account's counterparties and up to 560 bytes of reference through the account's prewrite, lock, Raft entry and row, read or not, and old rows would still need the fetch. Not built. |
| Cache records on the gateway | By calculation, an account of `mixed` gets five entries for each page that is read, so half of a page is new even with one gateway. Not built. |
| **Fetch the records in one batch, and let a caller decline them** | Chosen. The reads of all pages share the router's frames. |

## Measurements

`kalden bench --workload mixed --accounts 200000 --gateways 2 --duration 8s`, alternately, on 32 vCPUs with a load average of 29 to 45 from other work.

| Rate | Pages | Page p50 (ms) | Transfer p50 (ms) | CPU per transfer (µs) |
|---|---|---|---|---|
| 25,000/s | `amounts_only` | 2.6, 3.4, 3.7 | 6.1, 7.7, 8.1 | 441, 444, 463 |
| 25,000/s | with details | 8.0, 8.6, 6.0 | 8.9, 10.9, 8.4 | 439, 435, 476 |
| 60,000/s | `amounts_only` | 9.6, 8.0, 8.5 | 14, 12, 12 | 215, 227, 232 |
| 60,000/s | with details | 536, 325, 96 | 431, 236, 76 | 247, 224, 228 |

The runs at 60,000/s had 100,000 accounts, three gateways, 5 s and a load average of 90 to 100. With details the cluster is then overloaded. A profile at 30,000/s
shows no single cause: the reads take 5% of the nodes' CPU time, on the tail's one thread, and the gateways' loops handle four more operations per transfer.
Storing the counterparty of a one-posting transfer in its entries is the option that would remove the cost.

`mixed` sets `amounts_only`, which gives the response that it has always measured, by the same code. `--entry-details` measures the other.

## On separate machines

Loopback and short runs hid a collapse. Nine nodes of 4 vCPUs, `mixed --entry-details` at 25,000/s for 100 s on a new ledger, one run each, both with bounded rounds:

| Reads of records in flight per gateway | Failed calls | Transfers: p50, p99 (ms) | Pages | Sealing |
|---|---|---|---|---|
| Unbounded; one of three gateway machines was lost during the run | 1,358,099 | 42, 329 | 4,167 and 5,193 | Failed its rounds after about 55 s |
| **1,024**, with two gateways | 0 | 23, 69 | 23 and 1,159 | No failed round |

The tail's leader answers its reads in order, on one thread. Once it fell behind, its queue outlasted the deadlines, and the sealer's scans waited in the same queue.
A window keeps the queue in the gateways, where only statements wait. The bound on a round's reads alone did not help.

The window limits the damage, and adds no capacity. New entries [hold their details](details-in-entries.md) since then.

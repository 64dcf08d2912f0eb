# What the fixes after 0ed8e51 cost in speed

On the path of a transfer, they add a write to a memory file system per log batch, a lookup per frame, and a timer per unary gRPC call.

`0ed8e51` and `4a626cb` ran alternately, three times each, on an otherwise idle machine of 32 vCPUs. The load was
`kalden bench --workload mixed --rate RATE --duration 20s --warmup 3s`. Every run verified, and no call failed.

| Measure | `0ed8e51` | `4a626cb` |
|---|---|---|
| p50 at 25,000/s, ms | 6.9, 5.7, 6.7 | 6.4, 5.9, 6.1 |
| p99 at 25,000/s, ms | 24.2, 12.9, 13.4 | 14.4, 13.4, 14.8 |
| p50 at 100,000/s, ms | 10.2, 11.5, 10.1 | 10.9, 11.0, 9.5 |
| p99 at 100,000/s, ms | 23.5, 24.7, 35.3 | 32.6, 25.4, 21.4 |
| Disk bytes per transfer at 25,000/s | 3,382, 3,453, 3,745 | 4,268, 3,886, 3,986 |
| Disk bytes per transfer at 100,000/s | 2,010, 1,991, 1,885 | 1,577, 1,682, 1,650 |
| [Import](../../docs/guides/import.md#speed) of a million transfers, s | 7.6, 7.1, 7.5 | 15.0, 16.0, 14.2 |

The disk writes differ in both directions, and the cause was not examined. Runs of 20 s say nothing about the rate of archiving,
whose pages now need a confirmation.

## With the later fixes

They add a check for a spilled account to each commit, and a checksum to each account read. The same method, on `28eaef5`:

| Measure | `0ed8e51` | `28eaef5` |
|---|---|---|
| p50 at 25,000/s, ms | 6.5, 5.4, 6.0 | 6.2, 6.1, 6.5 |
| p99 at 25,000/s, ms | 23.9, 12.2, 13.3 | 12.9, 12.9, 14.7 |
| p50 at 100,000/s, ms | 12.2, 9.9, 9.6 | 10.0, 9.7, 9.8 |
| p99 at 100,000/s, ms | 97.0, 23.2, 23.2 | 30.7, 21.7, 32.3 |
| CPU per transfer at 100,000/s, µs | 195, 194, 200 | 201, 199, 197 |
| Disk bytes per transfer at 25,000/s | 3,671, 3,493, 3,480 | 3,806, 3,277, 3,346 |

## With fences

Nodes also fence dead peers, and count the unspilled entries of all accounts. The same method, on `b68778a`:

| Measure | `0ed8e51` | `b68778a` |
|---|---|---|
| p50 at 25,000/s, ms | 6.5, 6.0, 5.9 | 6.0, 6.4, 5.8 |
| p99 at 25,000/s, ms | 30.4, 13.3, 12.9 | 12.5, 13.9, 13.3 |
| p50 at 100,000/s, ms | 10.1, 9.4, 12.9 | 11.4, 11.6, 9.3 |
| p99 at 100,000/s, ms | 33.0, 22.3, 28.1 | 26.2, 26.7, 20.8 |
| CPU per transfer at 100,000/s, µs | 201, 190, 188 | 196, 191, 195 |
| Disk bytes per transfer at 25,000/s | 4,293, 3,910, 3,891 | 3,334, 3,709, 4,238 |

## With the client's checks of its links

The Go client also estimates each upload's duration. The same method, on `0306ff1`. One run of each at 100,000/s was not sustained: those with the highest p99.

| Measure | `0ed8e51` | `0306ff1` |
|---|---|---|
| p50 at 25,000/s, ms | 7.2, 6.9, 6.7 | 8.0, 6.9, 7.2 |
| p99 at 25,000/s, ms | 22.3, 15.4, 16.5 | 18.3, 14.2, 14.5 |
| p50 at 100,000/s, ms | 13.8, 10.6, 9.6 | 11.1, 11.5, 11.3 |
| p99 at 100,000/s, ms | 169.9, 27.2, 23.2 | 27.2, 54.9, 24.4 |
| CPU per transfer at 100,000/s, µs | 195, 196, 200 | 199, 196, 196 |
| Disk bytes per transfer at 25,000/s | 3,340, 3,327, 4,025 | 3,253, 3,335, 3,715 |

## The fixes after b2df62df

`kalden bench --duration 10s --accounts 200000` ran on 32 idle vCPUs, three times alternately with b2df62df. Every run verified, and no call failed.
All ranges overlap. The median is higher for the p99 of `mixed`, whose cause was not examined, and for the CPU time of `cards`, in which a new hold [reads its credit account again](../bugs/hold-after-credit-account-closed.md).
No run included a state root, whose work has doubled.

| Workload, per second | p99 of `b2df62df`, ms | p99 of `e4ee6132` | Gateway CPU of `b2df62df`, µs | `e4ee6132` | Node CPU of `b2df62df`, µs | `e4ee6132` |
|---|---|---|---|---|---|---|
| `cards`, 25,000 | 79, 31, 36 | 27, 36, 30 | 89, 88, 82 | 99, 101, 86 | 287, 228, 219 | 249, 249, 226 |
| `mixed`, 70,000 | 113, 29, 25 | 54, 54, 30 | 79, 81, 77 | 78, 79, 77 | 104, 106, 103 | 103, 109, 105 |
| `app`, 40,000 | 76, 29, 30 | 31, 26, 36 | 122, 128, 122 | 124, 120, 129 | 208, 218, 202 | 208, 206, 233 |

The same method, on `27e921d6`, after which only the range recovery has changed. Every run verified, and no call failed. The higher p99 of `mixed` has not recurred.
For `app`, the CPU time of the gateways is 3% higher and that of the nodes 9%, and those ranges do not overlap. For `cards`, the medians of the gateways and the nodes are 17% and 13% higher.

| Workload, per second | p99 of `b2df62df`, ms | p99 of `27e921d6` | Gateway CPU of `b2df62df`, µs | `27e921d6` | Node CPU of `b2df62df`, µs | `27e921d6` |
|---|---|---|---|---|---|---|
| `cards`, 25,000 | 47, 36, 35 | 33, 33, 31 | 103, 87, 85 | 100, 102, 101 | 314, 226, 221 | 255, 252, 254 |
| `mixed`, 70,000 | 25, 27, 31 | 28, 29, 27 | 81, 80, 80 | 81, 78, 81 | 105, 104, 107 | 106, 102, 106 |
| `app`, 40,000 | 47, 32, 97 | 41, 83, 32 | 125, 126, 124 | 129, 128, 130 | 212, 209, 216 | 218, 239, 230 |

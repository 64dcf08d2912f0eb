# Degradations and failovers with three voters

These runs had three voters and `amounts_only` pages, and were not repeated with six voters. [Failures](../../docs/operations/failures.md#measured-stalls) has the method.
The target for p99 is 125% of its normal value, and misses are bold.

## Degradations and background work

Each [degradation](../../docs/internals/testing.md#degradations) is a scenario. These ran ten times on a virtual machine of 8 vCPUs, which sustains only `--rate 2500`, with
`--round-trip 2ms --accounts 20000 --memory-mib 1000 --node-cpus 2 --gateway-cpus 2`. Its noise alone exceeds the target in the worst trial, as the first row shows.

| Scenario | `p99_percent_of_normal`: median, worst | Slowest transfer (ms) |
|---|---|---|
| `background-none` | 105, 169 | 107 |
| `tail-`, `oracle-`, `merchant-late-sender` | 106, **134**; 102, 123; 102, 106 | 198; 498; 193 |
| `tail-disk-40-iops`; `-150-iops` | 95, 115; 105, 118 | 96; 72 |
| `tail-late-gateway-link`; `-late-node-link` | 101, **136**; 108, **136** | 130; 112 |
| `tail-cut-gateway-link`; `-cut-link-and-dead-gateway` | 105, 113; 88, 107 | 912; 61 |
| `tail-stalled-connections` | 96, 117 | 217 |
| `late-gateway`; `isolated-gateway` | 80, 95; 86, 108 | 193; 845 |
| `background-catch-up`; `-rebuild` | 110, **149**; 108, **134** | 102; 96 |

There, `late-cluster` degraded no node, and `--rate 1500 many-ranges-killed` stalled for at most 134 ms (target 150).
At 25,000/s on a busy machine of 32 vCPUs, `tail-narrow-links` gave 90 to 99% in three trials. On a quiet one, single trials of
`background-audit`, `-export` and `-backup` gave 109, 108 and 106%.

## On separate machines

Six nodes and three gateways on [separate machines](../../docs/operations/deployment.md#test-machines) of 4 vCPUs, with default settings, at 25,000/s of `mixed` with `amounts_only` pages over a million accounts.
No call failed in these tables. Without a fault p50 is 21 to 33 ms, and p99 varies from 35 to 100 ms between windows of a few seconds.

Each leader failed ten times, for 2 s in every 7. One gateway's machine was lost during the last row. Figures are the median and the worst, in ms.

| Leader | Target | Merchant stall | Slowest transfer |
|---|---|---|---|
| Oracle, killed | 60 | 11, 37 | 70, 117 |
| Oracle, silent | 200 | 157, 187 | 236, 250 |
| Tail, silent | 200 | 166, 183 | 260, 288 |
| Tail, killed | 60 | 29, **74** | 81, 240 |

Each degradation lasted 6 s. Its p99, from 2 s on, is compared with that of the 4 s before it.

| Fault | Trials | Degraded after (s) | p99, % of normal: median, worst | Slowest transfer (ms) |
|---|---|---|---|---|
| A leader sends 25 ms late | 6 | 1.0 to 1.7 | 95, **318** | 288 |
| It loses 2% of its packets | 6 | 1.0 to 1.8 | 113, 121 | 129 |
| Its disk gives 150 operations/s | 6 | 0.9 to 1.2; once **never** | **129**, **182** | 117 |
| A rack is cut off | 2 | | 111 and **150** | 396 |
| Two racks cannot reach each other | 2 | 0.7 | 67 and 90 | 956 |
| The first 3 s after a node returns from 7 s down | 10 | | 104, **209** | 132 |
| A node is decommissioned in 88 s; balancing refills it in 49 s | 1 | | 111; 81 | 164; 110 |

The last two rows are compared with the 6 and 20 s before the node left, and had two gateways.

## Without a fault

The nine machines of [set A](../../docs/operations/deployment.md#the-banks-cluster) served `mixed` with `amounts_only` pages at 35,000/s, 70% of the rate that they sustained, for 30 minutes.
No call failed, no node was degraded, and no leader failed over. The slowest of 63 million transfers took 259 ms. p50 was 27 ms, and p99 **68 ms**:
it was highest while the hosts withheld over one core from a gateway. One gateway was **degraded three times** (`starved_cpu`), and one link once (`packet_loss`).
Seven ranges changed their leader without a handover in the new cluster's first 15 s, before that load.

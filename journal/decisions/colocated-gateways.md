# Gateways beside the leaders

## Problem

At full size and 60,000 transfers/s, p99 was 155 to 430 ms on machines that were half idle. A transfer crossed the network five times, and waited for a gateway and four of about 15 leaders.
On real machines, a gateway beside the only leader had halved p50.

## Decisions

| Question | Choice | Alternative, not built |
|---|---|---|
| Who names the pair | The gateway names its node, in its replicated description | Equal hosts would switch the layout on unasked, for example on every development machine. |
| A new cluster's gateways start after its nodes | The first placement state records the layout | Without that, the hot set grows to its default size in the first second, and keeps it for a week. |
| Number of leaders | One, and more in steps, by load and reads | One or all six, as without colocation, leaves half of the requests without a gateway. |
| Balance among them | Equal shares of the hash space | Loads flap. The price is that a very busy account adds to its leader's share. |
| Voters of the tail | Three hot members and the three cold nodes that keep it | On the hot copyset, each full range is copied three times. Below 12 nodes it is there all the same, so that a node remains for the [copies of outcomes](../../docs/operations/range-recovery.md#gateways-beside-nodes). |
| A tail per copyset | **Not built.** With several copysets, the tail stays on cold nodes. | The accounts are then on other machines anyway, so no round trip is saved. A gateway would have to choose transfer IDs by their tail. |
| Growth | Up to two thirds of the cluster, and never for tails | Opening 180 million accounts added 14 tails, for which the hot set would span the cluster for a week. |

Added tails used to stay for an hour. A period of a minute for all changes would have used about 100 more of the 1,024 that a cluster has, so it doubles with each peak.
At first it doubled with every four changes, although one bulk load can add its tails in several steps.
At full size, ten tails were still there after an idle minute, and went soon afterwards. That doubling was a wrong guess at the cause, because the load had made only two changes.

## Results

| Measurement | Separate | Colocated |
|---|---|---|
| Round trips of a transfer with one leader, simulated | 5 | 3 |
| p50 and p99 on [simulated contended machines](settled-leaders.md#results), ms | 26 to 28; 112 to 117 | 15; 73 to 76 |
| Slowest simulated call when the leader and its gateway fail together, in four cases | | 317 to 326 ms |

[Failures](../../docs/operations/failures.md#measured-stalls) has the stalls of real processes.

One machine has no round trips to save. `kalden bench --nodes 6 --workload app` ran for 8 s, alternately, on 32 vCPUs whose host withheld much of their time. The colocated version still waited 8 s before it added a leader.

| Transfers/s | p50/p99 before, ms | Colocated |
|---|---|---|
| 25,000 | 12/23, 48/158, 28/63 | 27/61, 25/65, 19/55 |
| 60,000 | 62/123, 50/162, 113/234 | **306/1,048**, 56/186, 43/93 |

The noise exceeds the difference. The run in bold may have had too few leaders, which was not recorded. Leaders are now added as soon as the counted load needs them.
With that, and on a quiet host, three alternating pairs of 15 s at 60,000/s had no failed call:

| `--colocate-gateways` | p50/p99, ms | CPU time per transfer, µs |
|---|---|---|
| `false` | 25/66, 25/75, 28/57 | 375, 380, 397 |
| `true` | 23/48, 21/43, 23/48 | 360, 353, 354 |

The targets of 30 ms and 300 µs are missed.

At full size (27 nodes, nine with a gateway, `bank` at 60,000/s), one run had a p50 of 55 ms and a p99 of 128, beside a floor of 37 and 71, and 12 elections.
All 18 members led, the nine without a gateway only accounts. The colocated machines used 4.5 of their 8 cores even so, and the others 2.7.

## What failed

- **The tail went to a cold node when its leader died.** Only hot members knew the order of successors. The tail's other voters now get it too.
- **That stray leader stayed for over 12 s,** because a repair of its range restarted the delay of 8 s. A stray now waits for 2 s.

# Degraded nodes, links and gateways

## Problem

Heartbeats pass through most faults of a cheap server. On separate machines, one node that sent 25 ms late raised the
cluster's p50 from 38 to 142 ms. A disk with 150 operations/s raised p99 from 68 to as much as 305 ms, and 2% packet loss
from 60 to over 200 ms. Two racks that could not reach each other failed calls for as long as that lasted.
About one virtual machine in nine has a round trip of 16 ms instead of 4, from CPU steal, without any injected fault.

## Options

| Option | Result |
|---|---|
| Fixed timeouts | TiKV's 100 ms for a disk and 1 s for a link miss a steady 25 ms, and it acts after 21 to 60 s. Tight ones would fire on every node under load. |
| Placement compares the nodes' reports | Its overload rule takes 8 s and sees only late timers. It fails with placement, and in a cut it hears only one side. |
| Timestamps in the header of every Raft frame | No extra frames, but work on the transfer path. Not built. |
| Probes between peers; each node judges itself | **Chosen.** 80 small frames a second per busy link, and none when idle. |

A node's figure is the lower median of its links, so its slow neighbour does not raise it. It is compared with the upper median
of its busy peers, so idle nodes set no standard. CockroachDB's leases cycled with a threshold 10% above the mean; ours is at least 100%.

Loss comes from the kernel's retransmission counters. TCP repairs most losses in about a round trip, and 20 probes a
second would rarely meet the stall of 200 ms that sets p99.

## Results

Nine simulated virtual machines, 1,000 transfers/s of `mixed`, from 2 to 4 s after the fault began. Normal is 19/29 to 19/34 ms.
Run `go test ./internal/testing/simbench -v -run TestLatencyRecovers`.

| Fault of one node | p50/p99 without the monitor | With it | Leaders gone after |
|---|---|---|---|
| Sends 25 ms late | 69/80 | 20/32 | 1.1 s |
| Receives 12 ms late | 29/71 | 19/32 | 1.05 s |
| CPU steal | 55/79 | 19/29 | 1.1 s |
| Loses 2% of sent packets | 19/123 | 19/31 | 1.25 s |
| Loses 2% of received packets | 19/35 | 19/32 | 1.3 s |
| Disk with 150 operations/s | 19/31 | 19/31 | 1 s |
| Disk with 40 operations/s | 19/37 | 19/32 | 1 s |
| Two racks cut | not run | 19/30 | 0.75 s |

With `-fault-rate 25000`, normal is 21/40 ms, and every row ends within 1.25 times that. A slow disk gains little,
because a leader already answers once its followers have synced.

On real processes of a busy host at 3,000/s, a node that was stopped for 30 of every 40 ms raised p50 from 22 to 55 ms.
It was degraded after 2.1 s, and p50 returned to 22 ms.

Two simulated runs of 3 minutes, with pairs' round trips from 3.5 to 7.5 ms and much jitter, degraded no node.

## Wrong guesses

- **A node can measure its own round trips.** A starved process sends a probe and receives its answer within one time slice: it measured
  3 ms, and its peers 24 ms. The simulation's slices were too short to show that. A link now counts the larger figure of its two ends.
- **A link without enough segments has no loss.** Quiet links to the oracle's voters then made the median zero, and detection took 3.75 s. They are now left out.
- **Three periods are quick enough for an unreachable node.** A gateway refuses calls after 1 s without an answer, and 381 failed. It is now checked at every tick.
- **Gateways reconnect as quickly as peers.** A restarted node was once degraded as unreachable, probably during a redial interval of 500 ms. It now ignores reports for its first 1.5 s.

## Links and gateways

The median that protects a node from a slow neighbour also hides one slow link, and no process judged a gateway.

| Option | Result |
|---|---|
| The Go client balances by outstanding calls | A gateway that is 3 times slower keeps a quarter of the calls, so p99 stays. HTTP clients gain nothing. Not built. |
| An unready gateway ends its streams | If all are unready, or the ready one is overloaded, the client has nothing left. Not built. |
| Gateways probe their nodes, whose answers carry the other gateways' medians; streams carry a flag | **Chosen.** 40 small frames a second per busy link of a gateway. |

A link is slow only against the medians of both its ends, so a fault is blamed once: on the node, the gateway or the link.
Simulated, leaders left a late or lossy link to one gateway, and late links to both followers of the tail, within 1.6 s.

- **Only a busy gateway can take over.** When the load paused, the healthy gateways stopped probing. One that reached a single node then
  counted as the last, and its reports degraded six of nine nodes. Nodes now probe the idle gateways for a degraded one.
- **A rate limit shows that the others have room.** On a starved host a gateway sent its clients for 29 s to one whose timers were 40 ms late. Late timers now count too.
- **The oracle's silence reveals an isolated gateway.** In 2 of 12 seeds it still got a call after 2.3 s. It now watches its own heartbeats.
- **One slow link between nodes costs nothing, so none does.** At 20 Mbit/s only the links that carry the tail are full, which leaves the median normal.
  A leader without a fast quorum now hands over.

## Degraded without a fault

Fifteen virtual machines with a user-space tunnel opened 195,000 accounts/s for 18 minutes. Nodes were degraded 61 times, up to seven at once:
49 times for `slow_gateway_link`, 7 for `starved_cpu`, 3 for `packet_loss` and 2 for `network_delay`. At 25,000/s on nine machines, the tail's leader was degraded
once for `network_delay` (29 ms) after a burst of openings.

| Cause | Evidence | Change |
|---|---|---|
| A node probes a gateway only while another is degraded and this one is silent. That one long round trip was never replaced. | One link stayed slow for minutes, from 1.4 s after another gateway was degraded, with a UDP round trip of 2.2 ms. Six links to one gateway began within a second. `TestOneLateProbeLeavesNoGatewayLinkDegraded` reproduces it. | A node uses only the gateway's measurement. |
| TCP sends a tail loss probe when an acknowledgement is late, and counts it as a retransmission. | On one gateway's machine, the peers reported 1,271 of 1,348 retransmitted segments as duplicates. | Those are subtracted. |
| One burst of retransmissions stayed above the limit for four periods while it decayed. | By reading; reproduced in a test | A loss rate ends after two periods without a loss. |
| A node's figure was the mean, which a probe behind a large frame raises. | Plausible for the 29 ms; reproduced in a test | `network_delay` needs the fastest probe, as for links. The mean counts only with late timers. |
| A link that its own traffic fills has a standing queue. | One link was slow while its node had 66 to 99 MB/s of background work. | No verdict from 25 MB/s on a link, or 100 MB/s in a process. |

Only throughput tells a full link from a narrow one. The limits are ten times the narrow link of the tests, and about 1 Gbit/s; they were reasoned, not fitted.
The price: real delay on such a link, and rare spikes of delay without late timers, move no leader.

- **Wrong guess: the rule of the minority fails across copysets.** Seven of 15 is what it allows.
- **Wrong guess: bulk data explains the gateway links.** They stayed slow after the node had handed over every leader.
- **A lossy link was named `cut`** if its last period held a retransmission timeout, which failed a test at one seed. Measured loss now takes precedence.
- **`starved_cpu` was left.** In the four cases whose samples were read, the host took 0.8 to 2.4 of the machine's 8 vCPUs. That is the fault which it is meant to find.

## Testing the recovery

The simulated test compared the p99 of two windows of 2 s, with a limit of 1.25 times, and unrelated changes of timing made it fail: 37.5 against 29.5 ms.
Without any fault that p99 ranged from 28.4 to 35.7 ms. The simulated network interfaces pause at random, and one long pause delays the 20 calls that decide it.

| p99 of transfers (ms) | No fault | Received packets lost | Disk of 150 IOPS | Stolen CPU |
|---|---|---|---|---|
| Without pauses, 2 to 6 s after the fault began | 21.2 | 21.2 | 21.9 | 21.4 |
| With pauses, the next 10 s | 31.0 | 32.6 | 33.3 | 32.6 |

The system was therefore within 7%. One longer window would have hidden a late recovery, and one without pauses the dependence on a single healthy follower.
The test now has both, with the same limit and seed: the same 2 s without pauses, which lowers its bound from 37 to 26 ms, and then 8 s with them.
With `HandOverLeaders` disabled, all 13 cases fail. They take about three times the CPU time that they did.

## A hung flush

A leader used to yield 500 ms after its buffers were full, and transfers waited that long. A flush that has run for 2 s while the next is due
is now a cause, which leaves half of the buffers for the handover. In the simulation the worst second's p99 fell from 515 to 36 ms.
In three trials of `tail-hung-row-sync` at load averages of 60 to 90, p99 was 38 to 47 ms against a normal 40 to 44, and the slowest transfer took 102 ms instead of 784.
Handing over directly at that point was not built: saturated nodes would pass their leaders to each other, which the rule of the minority prevents.

## A link with little bandwidth

At 20 Mbit/s `tail-narrow-links` degraded no node, and p99 was 3 to 4.3 times normal. The trace showed why: every 250 ms the tail's leader answers the sealer with about 250 KB,
which takes 100 ms, and the answers to that gateway's transfers wait behind it. The link is empty in between, so its fastest probe is normal.

| A link is also judged by | p99, % of normal | Degraded after |
|---|---|---|
| Nothing else | 297 to 434 | Never |
| Its mean round trip, less 10 ms and the time of its bytes at 25 MB/s | 374 to 393 | Never |
| Its slowest probe, less the time of its bytes at 25 MB/s | 266, 332 | 5.4 s; never |
| The same at 50 MB/s | 82, 389 | 1.2 s; 4.2 s |
| **The same at 100 MB/s** | 80 to 116 in four trials | 1.0 to 1.4 s |

The wrong guess behind the first three: that the link carried only the sealer's bytes. The prewrites in the other direction are 1.3 MB per period, and at 25 MB/s they excused 64 ms.

Pauses of up to 99 ms then degraded a node in two of twelve simulated runs of five minutes: probes are 50 ms apart, so one link can see most of a pause while the median link sees little.
A process whose tick is 10 ms late now counts that interval as its normal peak for half a second. Three more trials gave 90 to 99%, after 1.1 to 1.8 s.

## Thirty minutes on separate machines

In the first 26 minutes of [that run](overload.md#reads-of-the-archive), nodes were degraded eight times, and 79 leaders were elected.

| Degraded | Evidence | Change |
|---|---|---|
| Nodes, seven times for `starved_cpu` | They led the busy cold range, and had almost no steal. The exemption for a node's own load counted only its leaders' operations. | No `starved_cpu` from 40% of the process's CPUs on. Such a node used 44 to 50%, and the others about 27%. |
| A node, once for `slow_disk` | Its log writes were normal, so a flush was overdue | None |
| One gateway, four times for `starved_cpu` | It was the only gateway with steal above 30%, and had twice the round trip | None: that is the fault to find |

## Faults on real processes

`netem` needs privileges, and some kernels lack it. The relay of `--round-trip` delays, holds and limits each direction.
For loss it attaches a socket filter that drops at random, so the sender's TCP really retransmits. Its hop is loopback, so a repair is quicker than on a network.
It finds the process behind a connection in `/proc`, because TLS 1.3 encrypts the certificate.
A cut holds the bytes instead of dropping them: a filter cannot drop the SYN of a single source, and a handshake would then back off for seconds.

Single trials on six nodes, with `--round-trip 2ms --accounts 20000 --memory-mib 1000 --node-cpus 3 --gateway-cpus 3`, at commits `c9002ba` and `24d36b1`,
and at a load average of 39 to 161, which by itself moves p99 by half. They compare the 4 s before the fault with 2 to 6 s after its start. No call failed.
An overdue flush did not yet degrade a node.

| Scenario | p50/p99 before (ms) | During (ms) | Slowest transfer (ms) |
|---|---|---|---|
| `tail-`, `oracle-`, `merchant-late-sender` | 21/35, 21/37, 24/54 | 21/32, 22/37, 23/41 | 158, 236, 277 |
| `tail-packet-loss` | 26/56 | 26/47 | 277 |
| `tail-narrow-links` | 21/36 | 20/36 | 520 |
| `tail-late-gateway-link` | 37/73 | 29/61 | 144 |
| `tail-stalled-connections` | 24/48 | 25/54 | 284 |
| `tail-cut-rack-pair` (two trials) | 23/38, 24/48 | 24/**51**, 28/52 | 1,120, 1,236 |
| `tail-cut-link-and-dead-gateway` (two trials) | 25/45, 31/67 | 25/41, 26/58 | 53, 83 |
| `tail-disk-40-iops` | 26/49 | **34/77** | 109 |
| `tail-hung-row-sync` (two trials, until 26 s, so with the stall when the buffers fill) | 22/41, 30/61 | 23/**307**, 28/**350** | 621, 784 |
| `late-gateway` | 19/28 | 19/29 | 209 |
| `lossy-gateway` (two trials) | 28/46, 29/63 | 31/**73**, 27/51 | 257, 247 |
| `isolated-gateway` | 31/63 | 37/72 | 1,327 |
| `late-cluster` (no target for latency; nothing was degraded) | 22/41 | 111/135 | 372 |

Runs on a starved host, where p50 was 90 ms to 4 s before the fault, showed nothing, and
failed up to 157,000 calls. One run of `kalden chaos --instrument` there, at a load average of 120 to 175, failed `progress` with overload refusals. At a load average of about 30 it passed.

## What stayed separate

| Mechanism | Why it is not a cause of degradation |
|---|---|
| Placement's overload rule | A node that its own leaders saturate must lose them one at a time, to the lightest voter. Only placement knows that. |
| A leader yields after a log write of 300 ms, or 500 ms behind a hung flush | It needs no period, and no probation: one long sync of a shared disk would keep leaders off all its nodes for a minute. |

Both were reasoned, not measured.

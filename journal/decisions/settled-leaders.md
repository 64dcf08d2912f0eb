# Leaders that settle, and leave a pausing node

## Problem

On 27 virtual machines that all lost up to half of their CPU time, 48 minutes had 298 degradations, 3,354 elections and 1,118 moves, with 175 ranges.
The same rules left the tail on a node that paused for 100 ms of every second, which doubled p99. One pause affects about a quarter of the periods, and a degradation needs a third.

The code shows why one degradation cost about eleven elections:

- A degraded node spread its leaders over its peers, and placement then gathered them again.
- A hot leader on probation lost its role to any member whose probation had ended, and all its ranges moved once more.
- Nothing remembered that the last handover had gained nothing.

## Options

| Option | Verdict |
|---|---|
| Require 10 s for every cause | Not built. A real fault in a quiet cluster would take 10 s instead of 1. |
| Compare with the peers' peaks of the last minutes | Not built. A bulk load raises every peak, and would then hide a fault for minutes. |
| Wait longer with each peer on probation | Not built. The wait suppresses the signal from which it is derived. |
| **Publish false alarms.** An alarm is false if its cause ends by itself, or soon after the handover. With two such peers, a node needs three times their cost. | Chosen. A cluster without false alarms behaves as before. A load that follows the leaders raises the threshold geometrically. |
| **The mean lateness of ticks over 10 s, without the worst two seconds** | Chosen for pauses. It estimates the delay of a message, and ignores one long pause. |
| The median of those seconds | Not built. It misses 300 ms in every 2.3 s, which delay 13% of the transfers. |

Placement's overload rule got the same memory. A hot copyset now has an order of successors, and its leader keeps the role on probation.

## Results

`go test -tags long ./internal/testing/simbench -v -run TestLeadersSettle -seed N`: six nodes and three gateways at 200 transfers/s for 15 simulated minutes.
Each machine loses 2 to 50% of its time, and draws that share anew about every 3 s. Cells list the seeds 1, 2, 4 and 5; the runs of seed 3 were not awaited.

| Version | Degradations | Elections per minute | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 18, 14, 24, 21 | 3.9, 2.3, 4.8, 7.4 | 22 to 24 | 106 to 111 |
| After | 2, 1, 4, 0 | 1.4, 0.5, 1.7, 0.8 | **26 to 28** | **112 to 117** |
| After, with [colocated gateways](colocated-gateways.md) | 0, 0, 3, 3 | 0.2, 0.1, 0.1, 1.1 | 15 | 73 to 76 |

Elections fell to 24% with separate gateways, which misses the target of a fifth, and to 8% with colocated ones. Most remaining moves balance the load of six leading nodes.
**With separate gateways, latency became worse.** Probably the long probations used to gather the leaders on fewer machines; that was not checked. The model has far fewer ranges than the real cluster.

**At full size the target is open.** With nine colocated gateways, runs had 12 to 75 elections a minute, against 20 to 80 before, and an overloaded one with cold caches 168 in 45 s.
The logs of 21 minutes, with bulk loads and changing rates, have 77 degradations (61 for `starved_cpu`) and about 750 moves: 345 for a node's role, 176 for leader balance and 106 for replica balance.
The moves for roles peak when the number of leaders changes, which it did 11 times, as the runs began and ended. The two minutes after the start at 60,000/s had 20 and 3 moves.
A longer period before that number falls is the next thing to try.

With a tail leader that pauses each second, `stallbench tail-pausing` had a p99 of 87 and 106% of normal from 7 s on, at 2,000 transfers/s on three busy vCPUs.

## What failed

- **The first model showed no problem:** 1.5 elections a minute on 18 nodes with the old code, because its degradations hit followers. It needed a cluster in which all nodes lead.
- **Four minutes showed no gain** (4.5 against 6.2 and 4.2 elections a minute). Two peers must first have had a false alarm, and the overload rule had no memory in the first of those runs.
- **A pausing node took the only degradation that three nodes allow,** and a starved peer then kept its leaders. It now gives way to a far slower peer, as a distant node does.
- **Giving way whenever the latest cause was a pause** let starvation move on before the hold time, because the pauses of a starved node outlast its handover. Only a degradation that began with pauses gives way.
- **Counting every ended delay against the overload rule** left all load on the last of three nodes that were overloaded in turn. Only delays of up to 16 s count.

## The price

After brief faults of two nodes, a real fault of the same size takes three times as long as those did. A pause in each second takes up to 7 s to count.

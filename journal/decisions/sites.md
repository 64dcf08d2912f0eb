# One cluster in three sites

## Problem

Six voters in three racks survive a rack, but racks that are 2 to 10 ms apart showed four problems:

- With leaders and gateways everywhere, a transfer crosses between sites four times. In the simulation at 10 ms, p50 is 50 ms through a gateway outside the leaders' site, and 27 ms beside them.
- With one site 10 ms away and the others 2 ms apart, all its nodes and its gateway were degraded, on 3, 6 and 9 nodes.
- Thirty minutes after the loss of a site, placement copied a third of all data.
- With two sites left, one has two of the three voters of each cold range. It can then commit an archive page alone, after which the hot range purges the rows.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When are racks sites? | While any rack is preferred | Inferring it from round trips. A slow switch of one rack looks the same, and in one data centre leaders must leave it. |
| Who moves leaders? | The scheduler, which moves placement's own leader last, because its successor waits for reports | Each node by itself. That would duplicate the balancing within a site and the rules for avoided nodes. |
| How do voters know the order? | Each feedback lists the node's peers by rank, so the first live voter campaigns at once | Sending only a node's own rank. The second site would then always wait for the turns of the first. A table of all stores is 20 KB per node at 1,000 nodes. |
| What is a distance? | The least round trip of the period between two sites, as either end of a link sees it, up to 12 ms | The least of all time: a route that changes from 2 to 10 ms would degrade the site. No cap: a site with one node could never be degraded. |
| When do leaders return? | 10 s after the node | At once: the first node to boot would get all of them. Only by command: the order would not say where leaders are. |
| When may a range purge? | When each cold leader reports that voters in two sites have synced what it had applied | When all voters have it, which stops all purges for as long as a site is down |

Only the chosen designs were built; the reasons against the others are not measurements.

A gateway in a site that is cut off still reaches its own nodes, so no rule made it unready until the oracle had been silent for a second. That alone exceeds the goal of 1 s per transfer.
It is now unready after six ticks in which only its own site has answered. The slowest transfer of five such partitions at 25,000/s took 734 ms.

## Effect of each part

Each row was checked by disabling that part.

| Without | Result |
|---|---|
| Ranks in elections | The least preferred site won elections in all six simulated cases that fail a leader |
| The distance | The distant site was degraded, as above |
| The detection of a site that is cut off | Its gateway did not report the cut after 400 ms |
| The wait for two sites | Ranges kept purging while only one site ran |

The [measurements](../../docs/operations/sites.md#measurements) meet the goals for sites and failures. The p99 of six voters against three was 1.05, 1.34, 0.98, 1.13 and 1.34 in five pairs of 6 s, so two missed 1.25.
Their p50 was 1.13 to 1.23 times. All nodes shared one disk, which then takes twice the syncs, so separate machines must decide this goal. Simulated ones gave 33.6 and 38.7 ms, or 1.15 times.

## Failures

- The relay finds the rack of a connection through the process that has a member's configuration file as an argument. It kept one process per member,
  and so chose the child that `fastexit` starts, which has the same arguments and no sockets. A whole benchmark ran without any delay, and showed a p50 of 11 ms for sites 10 ms apart.
  `TestRackRoundTripDelaysCommits` fails in that case, but had not run yet.
- The client gives gateways turns by their median latency. Gateways without calls count as infinitely slow, so with two thirds of them idle there would be no turns. It now compares only the gateways of one rank.

# Routing calls to the gateway beside their leader

## Problem

A gateway on the machine that leads a transfer's request row saves one of five round trips, and two if that machine leads everything.
In simulation, such gateways gained nothing until the clients chose them by the request's digest (contended p50 and p99: 36 and 74 ms before, 35 and 71 without routing, 31 and 64 with it).

## Design

Each gateway describes only itself: on each stream, it lists the hashes of the keys that its node leads, according to its own route cache.

- A client needs no map from gateway names to its URLs, so a hint also holds behind a load balancer, and a gateway of an earlier release simply sends none.
- A stale hint corrects itself. The gateway that claims a key gets its calls, learns the new leader from the redirect, and drops the claim. Calls without a claim go to all gateways, of which one then claims them.
- The gateway narrows its hint when its loop is busy. Only it sees the load of all clients, and the three client libraries need no controller. Reads go first: their
  confirmation takes a round trip to the voters wherever the gateway runs.

[The fixed costs of six voters](six-voter-costs.md) has the gain on one machine. Shedding at 95% instead of 80% made no difference at 25,000/s.

With many leaders, routing may cost CPU time: a client then feeds every gateway at once, instead of one per 10 ms, so cohorts shrink. At 60,000/s on 180 million accounts, nine routed gateways took 198 µs per transfer,
with the readers of the log and the copies of outcomes. Six separate ones had taken 110 to 128 without those. No run has separated these causes.

## Rejected without a measurement

- A lower `gateway_rank` for the leader's gateway cannot separate two copysets, and sends all load to one loop.
- A bitmap of 256 hash prefixes has a fixed size, but loses a narrow range around one busy account.
- Forwarding between gateways needs no change of the clients, but adds the round trip that the layout is meant to save.

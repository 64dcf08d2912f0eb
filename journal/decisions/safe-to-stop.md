# When may an operator stop a node?

## Problem

Operators and `rolling-restart` wait for `under_replicated_range_count` to be 0. It counted known faults, so whatever
placement did not know counted as health. Replacing disks in turn, each at 0, stopped a range for good: the lost store
was still an outgoing voter of a joint configuration. The count also ignored racks, ranges without a leader, and the
death of a process for up to 2.4 s. A drain was a check in the gateway followed by one write per node, so two
simultaneous drains both passed.

## Options for the count

| Option | Result |
|---|---|
| Count every joint configuration | Rejected. One whose voters are all healthy survives any loss. |
| Ask every range's leader | Rejected: 1.5 million ranges per query at the design size. |
| Wait for a report from every node that is newer than the query | Rejected: up to 200 ms per query, or 600 ms when idle. A closed connection gives the same answer at once for an ended process. |
| Each node reports its replicas per copyset | Rejected without building it: each of a move's four steps changes the copyset, and would disagree for one report. |
| Each node reports one number, its voters that know a leader | Chosen. It covers missing, stopped and leaderless replicas. A split or a move makes the count positive until the next reports, and a drain waits for those. |

Five system voters in racks of 3, 1 and 1 nodes put a majority in one rack, so such a cluster now uses three.

## Options for the commands

Checking inside the write is impossible, because reports are not replicated. A lock would need an expiry. The check
therefore returns a fingerprint of the registry and of the named nodes' copysets, and the write compares it.
A check also counts the target of a running move, and a move checks the node states before each step.

## Gateways

Nothing listed the running gateways, so `rolling-restart` trusted the cluster file, and the console knew only ranges.
A replicated list would need a command to remove a gateway. Each gateway instead announces its name and readiness to
the placement leader's memory once a second.

`init add` copied the first checkpoint key, which may have been revoked. Making `rotate-key` update that copy fails
when it runs on another machine, and repairs no existing directory. Each `init add` now certifies a new key.

## A wrong guess

The first simulation run reported a 0 beside a majority in one rack. I blamed the interval between a node's first
report from a new rack and its registration. That gap was real and is closed, but the seed still failed: the
simulation's check lacked the rule that racks are no failure domain once every node is in the same one.

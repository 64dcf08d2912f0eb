# Changing servers

## Problem

Operators who tried the weekly routine needed eight manual steps to replace a server and seven to add a gateway. The commands
changed files and could not see the cluster, so nothing noticed a missed copy during a CA rotation until the next step cut that process off.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Seeds that leave | Placement names its own and the oracle's hosts at each check-in, and each process saves them | Rewriting 600 configuration files; DNS, which would be one more dependency at a cold start |
| Replacing a node | The same name with an empty disk. Placement already rebuilds a store that is superseded, without `replace_after`. | Decommission and add under a new name, which also changes dashboards and the order of forwarders |
| Checking a rotation | Replicated descriptions, so a process that is down counts too | Dialing each process: an operator's machine need not reach the nodes, gateways accept no node-protocol connection, and a handshake does not show all trusted CAs |
| A cluster that does not answer | A warning, and a failure with `--cluster` | Always failing: the previous release documents these commands for a directory without network access |
| Which cluster | The directory's own cluster file, and a check that its processes trust the directory's CA | `KALDEN_CLUSTER`: with two clusters, `init remove node-3` could empty the wrong node |

Distributing certificates through the cluster would remove the copies, but a private key would then pass through other servers, or processes would need a signing protocol.
The copies remain, and are checked.

## The 10 s stop behind nginx

nginx marks a server as failed for `fail_timeout`, 10 s by default, after one refused connection. Restarting two gateways within that time left
`no live upstreams`. With `--gateway-pause 0` the test of the guide reproduces that, and a transfer misses its 5 s deadline. With the default of 12 s,
the slowest HTTP transfer through four configurations took 90 ms in one run and 343 ms in another, at a load average of about 50 on 32 vCPUs.
HAProxy left a paused gateway after 1.7 s.

## A dead node in a rolling restart

The command waited for full replication of the whole cluster before each node, so one dead node stopped it until the repair had ended, and a repair of 2 TB outlasts `--wait`.
While a node is down, it now asks only whether the next node's own ranges keep their majority, and postpones the nodes for which they do not.
On one shared machine, 69 nodes and two gateways restarted in 68 s under 500 transfers/s, without a failed call.

## Wrong guesses

- A fixed wait of 5 s for the cluster to notice a stopped gateway was too short at `timeout_scale` 2. It now scales.
- A node that died just before its turn still counted as live, and its drain then waited for the whole `--wait`. The drain now ends when the node counts as down.
- `init add` first judged a decommissioned node by one answer, and refused its address for a second after it had stopped.

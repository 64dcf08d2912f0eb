# No connection to every node

## Problem

With 1,000 nodes, ten held about 1,000 sockets each: the hosts of placement, for reports, and those of the oracle, which witness
every store's sync counter. That took 40 MiB each, and 1,000 TLS handshakes after each of their restarts.

## Options

| Option | Assessment |
|---|---|
| Each store has witnesses of its own | A restart would wait for further nodes. Waiting for the oracle's majority is free, because nothing works without it. |
| A connection per report | A handshake costs far more than a report. |
| Nodes aggregate reports | Both protocols would need new messages, and new arguments for their safety. |
| Placement assigns forwarders | Every node first connects directly, and witnesses must work while placement is down. |
| **Frames pass unchanged through configured forwarders** | Chosen. Neither protocol changes, and both tolerate delay, duplication and reordering. |

Only the last was built. A witness does not answer routine reports, so a silent forwarder would have lost them unnoticed, and
weakened the recognition of old disks. The destination therefore acknowledges each frame, and the origin repeats it on the next path.

Groups of 32 give the forwarders and the hosts about as many connections. A group stays within a rack. When a forwarder ends,
its nodes count as unhealthy until their next reports, as it does itself, but never as down.

While a host is down every path to it fails, so nodes dial it directly and may reach it that way when it returns. Those connections
were closed after a minute times `timeout_scale`, or 21 minutes; that is now about one minute at any scale.
A cluster whose configuration files have no `forwarders` keeps its direct connections.

## Results

| Most sockets of one node | |
|---|---|
| 150 nodes started in any order: those that started before a host dialed it directly | 110 |
| 200 nodes, seeds and forwarders first: when ready; after load, when nodes had asked the seeds for routes | 61; 103 |
| The same, with those requests forwarded too | 58; 60 |
| 1,000 nodes after load, with the hot set, in three runs | 49, 80, 48 |

Those 1,000 nodes served `mixed` at 10,000/s with a p99 of 22 to 23 ms. We suspected their timer slack of 5 ms, but 0.2 ms only
lowered the p50 from 11 to 9 ms, for 29% more CPU time, so it stays.

## The race for a port

`kalden dev --nodes 300` once failed because a port was taken. Ports were tested and released before their processes started, and
were safe only below the ephemeral range, which some systems start at 16000 or lower. We did not reproduce the failure. On Linux `dev`
now keeps each port bound without listening, so no outgoing connection can get it, whatever that range is.

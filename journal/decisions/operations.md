# Monitoring without work per transfer

**Problem.** Operators need cluster-wide figures, hot accounts and the oldest lock. Gateways do not know each other, and
the transfer path has no CPU to spare.

| Need | Rejected | Chosen |
|---|---|---|
| Hot accounts | A top-k sketch per gateway: work per transfer, and one gateway's view. Accounts in every node report: sorting five times a second while nobody looks. | On request, read the 127 keys that load-based splitting already samples, from the 20 busiest account ranges. |
| Oldest lock | Asking every node: 1,000 calls per refresh | The node report already had its age; it now also has its key and primary. |
| Cluster throughput | Gateways reporting to placement: a new registry | The growth of the sealed log, divided by the growth of its timestamp. Latency stays per gateway. |
| Cluster metrics | Exporting from the placement leader: the series vanish just when placement fails | Each gateway reads the status when it is scraped, and omits what it could not read. |

The rejected options were not built.

**Cost.** CPU of nodes and gateways per transfer, at 25,000/s on 3 nodes and 2 gateways, in alternating runs. Polling
read `/v1/overview` and `/metrics` of both gateways and `/metrics` of each node once a second.

| | µs per transfer |
|---|---|
| No polling | 300, 279, 369 |
| Polling | 335, 256, 317 |

The machine was overloaded by other jobs, so this shows only that the cost is below a noise of about 15%. The stronger
argument is that no code on the transfer path changed.

**Wrong guesses.**

- The browser test expected the merchant, with 12% of the transfers, at the top of the hot accounts. The first Zipf account of
  2,000 is busier, and the console was right.
- The store's format version was a row in Pebble, so reading it meant opening Pebble, which writes files, and a newer
  layout could have been retired as damaged. The version is now also the name of an empty file. A name, unlike content,
  cannot be torn, so a power loss cannot make a store refuse to start.
- The rolling restart began as a shell script that polled each node's `/readyz`, because placement counts a stopped node as
  live for 0.8 s. That needed curl and every monitoring address. The start time in the node report replaced both.

# An audit with a rack down

**Problem.** `kalden audit` did not finish within 40 s on 1,000 nodes with a rack down. It was computing checksums.

**Causes.** Killing a rack of a 6-node cluster with 1,004 ranges changed nothing (6.9 s and 6.1 s), so replicas did not wait
for dead members, which was the first guess. Three things added up:

- Ranges were hashed one after the other, at about 6 ms each on loopback.
- Each *silent* node that the gateway's cache named as a leader cost 300 ms, in turn, and again on each gateway. A killed
  process closes its connections and costs nothing; a destroyed machine does not.
- For 3% of the ranges, a follower's checksum reached the leader before the leader had applied the entry. It was dropped
  and asked for at the next tick, up to 50 ms later.

**Changes.** A page has up to 256 ranges, hashed in up to eight rounds with one range per node, so a node's load is as before.
The gateway starts heartbeats to the nodes of the next 256 ranges, and so waits for all silent ones at once. The leader asks
again as soon as it has its own checksum. Refreshing the routes from placement was tried first, and did not help: it knows
the leaders of busy ranges only.

| 30 simulated nodes, 304 ranges, a silent rack | Simulated time for all checksums |
|---|---|
| One range at a time | 3.39 s |
| Pages | 0.92 s |
| Pages and heartbeats ahead | 0.56 s |

# Replacing a CA

Certificates are reloaded while a process runs, so reloading the trusted CAs looked like the natural step. It was not built.
After a leak, the connections that the old CA admitted must end too, and a rolling restart does both without a failed
transfer. The price is two rolling restarts per rotation.

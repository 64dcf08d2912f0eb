# Old copies and foreign directories

## Problem

With three nodes: B stops, A's disk is copied, A and C acknowledge 20 transfers, C stops, and A returns on the copy beside B.
A and B were a majority of the witnesses and of every range. The balance read 0 instead of 2,000, and the signed log could fork.
The documentation listed this as a limit. The simulation missed it because its images were taken 700 ms before the first fault,
so that every peer had witnessed them to be old.

A directory of another cluster on the same addresses had higher replica IDs, and healthy nodes deleted their replicas as removed.

## Options

An explicit-state model of one range (three voters, 86 million states, 27 removals of a rule) decided most of these.

| Option | Result |
|---|---|
| More witnesses | A lower counter proves nothing: a witness that was down is arbitrarily stale. Kept, but only as proof of age. |
| After a restart, wait for a majority of voters | The absent leader can hold the forgotten acknowledgement. |
| Always wait for all voters | Safe, but no restart beside a dead node, which is weekly on 600 servers. |
| Wait for all, and give up after 1 s only if an anchor and the file identity are intact | Chosen. A copy of the whole machine remains, and equals a power loss. |
| An anchor on tmpfs | Catches that copy too, but every reboot waits for all voters. |
| Move the anchor to another device automatically | In a container that device is ephemeral, so every restart would be untrusted. It became a second anchor whose absence means nothing. |

| Detail | Rejected | Chosen |
|---|---|---|
| Dropping frames of an earlier incarnation | A list of superseded incarnations: they are random, so a delayed frame could supersede the live one forever | A challenge that changes with the peer's incarnation |
| Excluding a store forever | A record in placement, which can be the group that waits | The highest possible witnessed counter: persistence and retirement existed already |
| Cluster ID | A configuration field, which upgraded clusters lack; the CA's fingerprint, which a rotation changes | An attribute of the CA that a rotation passes on, derived from the key of an older CA |
| A directory of format 1, which has no owner | Converting it before the witnesses answer, which changes a foreign one; undoing that under running compactions | Reading it through hard links, and restarting once it is recognized |
| Status | Asking 1,000 nodes | The oracle's hosts already get a report from each store every second |

## What was wrong at first

- Comparing committed positions cannot detect every fork: the copy forgets a term, the next election repeats it, and both histories
  have equal positions. A replica that gives up on a voter now skips a random number of terms.
- The ends of terms were kept only in memory, and only the peers compared them. So a snapshot overwrote the returning voter if it had
  been paused, or if the peers had restarted. In a cluster with a spare node it was simply deleted, having been replaced. The gaps are
  now replicated state, and travel with each snapshot and each notice of removal. Placement's descriptor has none, so a replica that it
  shows to be removed asks the members first. Putting the gaps into descriptors would have changed the directory's format.
- A range that the copy had forgotten skipped no terms, and a skip from the copy's own term could end below the lagging voter's.
- The commit index of a quiet range was durable only after 30 s. Writing it at once would add a sync to each commit, so it is
  written twice a second, and only while a peer is down.
- A restarted replica dropped its leader's heartbeats while passive, and then campaigned: 125 of 400 ranges did. Answers now name the leader.
- A voter that a snapshot recreated waited another second for the same dead node.
- The only voter of a one-node cluster waited for a peer to come up.
- `status` showed an address instead of a name. Placement's last entry was the registration, and its commit index was not durable.
- A foreign store of format 1 kept its own descriptor of the oracle, whose generation was higher, and so waited forever instead of exiting.

## Cost

A commit gets no round trip and no sync. A busy node syncs its anchor ten times a second, in the background.
A restart of a store with 10,000 replicas takes 31 frames and 258 bytes per replica, heartbeats included, and 50 simulated
milliseconds at a latency of 1 ms (`BenchmarkRestartWithManyReplicas`). Each of seven planted bugs fails one of the first 16 seeds.

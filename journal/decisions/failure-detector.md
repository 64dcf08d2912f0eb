# Failure detection, elections and old disks

## Problem

A node holds thousands of ranges, nearly all idle. The raft library expects every group to be
ticked, and draws its election timeout from `crypto/rand`, which a simulation cannot seed. Timeouts
per range that are safe for thousands of groups give stalls of seconds; the target is 150 ms after
a kill and 500 ms after silence.

## Options

| Option | Verdict |
|---|---|
| Tick every group | Not built. 10,000 replicas at 20 ticks/s are 200,000 heartbeat rounds a second. |
| Leases backed by store liveness | Not built. Reads get cheaper, but safety then depends on clocks, and failover waits for the lease. |
| Detect failure between stores, and drive elections from outside | Chosen. |

Followers are never ticked. With `CheckQuorum` they then ignore candidates for as long as they know a
leader, and `ForgetLeader` is the only way out. Three details were needed to make that safe and live:

- **A leader on a live store can step down unnoticed.** A follower that gets a request or a pre-vote
  asks its leader to confirm, at most once per tick.
- **Silence is counted in ticks, not in time.** A process that resumes from a pause would otherwise
  declare all its peers dead.
- **A stalled disk is turned into silence.** A flag in the heartbeat would have needed its own handling
  in followers and gateways; a store that sends nothing needs none.

In the simulated three-node test (100-300 µs links) a write stalls for 3 ms after a kill, 313 ms
after a pause, 345 ms when the leader receives nothing, and 993 ms when its disk stalls (294 ms
since a leader [yields to faster followers](../measurements/bugs-found.md#a-slow-disk-kept-its-leaders)). The figures
for real processes are in `docs/operations/failures.md`.

## Old disks

The starting design had placement's hosts witness each store's sync counter, and let a store join
after a timeout if a majority of them had answered. That has a hole: once the store has written
again, a late answer cannot be told from a new counter. Instead, a store tells a peer only its
recovered counter, and exchanges no Raft message with it, until that peer has answered. A late answer
is then still proof, and a range cannot form a quorum without one of its own members vouching. No
traffic to placement is needed.

That left a larger hole than it closed. After the timeout a store joined whoever had answered, so an old
disk and one lagging replica, cut off from the rest or merely from their other peers, elected a leader
that overwrote the third replica. `TestOldDiskDoesNotVoteWithLaggingReplica` (24 nodes) showed 395 and
422 violations of the promises in its two cases. The two rules are now combined.

| Rule after the timeout | Verdict |
|---|---|
| Wait for all peers | Sound, but one dead node would keep all its peers from restarting. |
| Wait for a majority of the peers | A store's peers are all in the two other racks, so a lost rack leaves about half. |
| Wait for a majority of placement's hosts | A restart with a dead peer would fail transfers while placement is down. |
| Wait for a majority of the oracle's hosts | Chosen. No call succeeds without them anyway. |

Full heartbeats to five hosts would cost each of them 10,000 frames a second in both directions at 1,000
nodes. A store sends one unanswered report a second instead. The oracle's descriptor travels with the
reports, because finding it through placement would deadlock a whole-cluster restart.

With three nodes nothing can be gained. A store that restarts, reaches one peer and cannot reach the other
sees the same messages in two cases: the cluster lost power and one node did not survive, or the reachable
peer stopped first, the other two went on, and the disk is an old copy. It must join in the first case.

Persisting a witnessed counter is itself a log write. If that raised the writer's counter, two idle
stores would sync forever, so only batches with Raft records raise it.

## What went wrong

- The first version decided from a retry counter whether a replica without a leader had a campaign
  timer. A leader that came and went between two `Ready` calls left it with none. The timer is now an
  invariant that is restored after every step.
- A removed replica whose former peers had all dropped the range never learned of it, and its span
  blocked snapshots (seed 51 of `TestRandomFaults`). Only placement can tell it. The test lacked that
  part; it now stands in for placement, and requires that every removed replica is gone.
- Eight abandoned snapshot transfers held all of a store's slots for ten seconds (seed 104). A transfer
  that stands still now yields its slot.

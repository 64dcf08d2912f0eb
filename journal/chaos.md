# Faults on real processes

## Problem

The simulation replaces TLS, gRPC, the Go scheduler and the disk, and runs about 1,000 transfers per seed.
It cannot show what a failure costs at 25,000 transfers/s, nor bugs that need a backlog.

## Choice

- `kalden chaos` checks answers. It shares its traffic and checker with the simulation.
- `stallbench` measures time, under the `mixed` workload. It is a separate binary because it mounts and
  freezes file systems; nodes have no switch for faults.
- For separate machines, `kalden chaos --cluster` only records and checks. Only there can the power be cut.

[Failures](../docs/failures.md) has the figures, and [bugs-found.md](bugs-found.md) the bugs: a returning
node stalled the cluster, a lagging follower counted as healthy, a slow disk kept its leaders, a
campaign panicked, and a port was taken. No run gave a wrong answer.

## What was tried

**Measure the return too.** The first stall figures met their targets, while the restart 3 s later stalled
clients for up to 1.3 s. The trial was extended to the return before anything was tuned.

| Stall at the return of the tail's leader, 10,000/s, 8 vCPUs | Median, worst |
|---|---|
| At first (tmpfs; disk) | 374, 532 ms; 1,207, 1,294 ms |
| Probes without entries (tmpfs; disk) | 331, 1,201 ms; 443, 463 ms |
| And 16 appends of 32 KiB in flight (tmpfs) | 50, 95 ms |

These are four or five trials each. The window that was kept, 32 of 64 KiB, gave 110, 253 ms at 25,000/s, and
40, 61 ms after outboxes were sent in frames of 256 KiB; other changes landed in between.

**Orphan locks.** A gateway at 25,000/s holds the locks of a few hundred transfers at most, so a signal never
catches it with 2,000. Timing a signal into a burst was rejected on paper: the count would be unknown. The
benchmark instead runs a gateway's core itself, holds back the prewrite results until all 10,000 have
arrived, and lets only 500 primary commits pass. The counts are then exact. Counting that burst as part of
the stall gave 147 ms; from the failure it is 56 ms.

**The load generator collapsed first.** At 25,000/s an outage left thousands of retry timers waiting for the
traffic's one mutex, with the client's goroutines behind them. Calls took over 60 s with a deadline of 5 s,
and three of six runs never recovered. Callbacks now run on one event loop.

**25,000/s with faults does not fit 8 vCPUs.** Such a machine carries little more than that rate without
faults, and retries double the load after an outage. In twelve ten-minute runs the goodput averaged at most
about 16,000/s. The six runs that reached the check violated only `progress`. With
the event loop, one run still could not finish its calls within a minute, so the generator can still fall
behind; its share in the low goodput was not separated from the cluster's. One node then had 2.8 GB resident
with `memory_mib` 1500; the cause was not found. Twelve machines carry 25,000/s, and had worked off a
5 s outage 3 to 4 s after its end.

**Wrong guesses.**

- The stall at a return was blamed on the disk that local nodes share. It also happened on tmpfs.
- A lost majority seemed to stop all transfers. The scenario had put every request range on the same three nodes.
- "Capacity" as the highest rate with a p99 of 50 ms was 4,644/s on a noisy machine that completes over
  25,000/s, so three times that was no overload. It is now the highest goodput.

## Open

- Under three times its capacity, one 8-vCPU machine that also runs the load generator keeps 53% of its goodput.
  Separate machines kept 84% of their transfers at 2.25 times, for 45 s.
- The leader balancer made 56 moves in ten minutes of steady load on nine nodes.
- p99 does not stay below 50 ms during repair. A watchdog on the event loop showed batches of 25 to 60 ms
  while a new replica caught up, and on a shared disk syncs of 200 ms at all nodes together.
- A leader that gateways cannot reach, but its peers can, stays the leader. Forwarding through a follower would
  not suffice, because the leader would take the gateway for dead and resolve its locks.

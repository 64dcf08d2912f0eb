# Faults on real processes

## Problem

The simulation replaces TLS, gRPC, the Go scheduler and the disk, and runs about 1,000 transfers per seed.
It cannot show what a failure costs at 25,000 transfers/s, nor bugs that need a backlog.

## Choice

- `kalden chaos` checks answers. It shares its traffic and checker with the simulation.
- `stallbench` measures time, under the `mixed` workload. It is a separate binary because it mounts and
  freezes file systems; nodes have no switch for faults.
- For separate machines, `kalden chaos --cluster` only records and checks. Only there can the power be cut.

[earlier-stalls.md](../measurements/earlier-stalls.md#chaos-runs) has the figures, and [bugs-found.md](../measurements/bugs-found.md) the bugs: a returning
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

## The check after the speed work

A model that wrote none of the system repeated the checks, and reviewed the newest code and the changed tests.

| Ten minutes at 25,000/s on 16 vCPUs: seed | Commit | Nodes, storage | Faults | Million transfers | Result |
|---|---|---|---|---|---|
| 201 | `191da13` | 5, disk | 121 | 15.1 | Passed |
| 202 | `2605370` | 3, tmpfs | 114 | 14.7 | Passed |
| 203 | `9adb25a` | 3, disk | 116 | 15.0 | Passed |
| 204 | `d509c9b` | 5, tmpfs | 128 | 15.2 | Passed |
| 205 | `10c4feb` | 5, disk | 117 | 14.8 | Passed |
| 206 | `10c4feb` | 3, tmpfs | 123 | 15.2 | Passed |

The run with power loss on twelve machines passed at `84727ec` and at `3b4b668`. Reading the code found no
wrong answer, and neither did real processes. The simulation found three [bugs](../measurements/bugs-found.md), of which
one lost a committed entry:

| Commit | Seeds 0 to 9,999 | 10,000 to 19,999 | 0 to 2,999 with `corrupt_disk,slow_disk,isolation` |
|---|---|---|---|
| `84727ec` | 718 failed | not run | not run |
| `3b4b668` | Passed | 19128 failed | 2832 failed |
| `b8d1bb0` | Passed | Passed | Passed |

Each new set of seeds found a bug, so more are likely to remain. No run under load on real processes includes the last two fixes.

Two test changes had weakened a check:

- On the event loop, a call's end time included its wait in the queue, so fewer pairs of calls were ordered
  in real time. It is now taken on arrival. Seed 201 ran before that.
- `getLockCount` reads the state machines, which is as exact as before, but no test then required the resolver's
  count to be above zero. The simulation's check for remaining locks uses it. `TestResolverReportsLockCount` covers it.

`TestChecksumSurvivesLostReport` fails without the repeated request, so its loss of 150 ms suffices.

Earlier figures, up to `fb71f6a`: six runs at 12,500/s passed (783 faults, 43.3 million transfers), and
the worst stalls on separate machines were 160 ms for a killed tail leader and 298 ms for the merchant's.

## Failures of `progress` on a busy host

Two runs failed `progress` on a heavily loaded host, and their logs were lost. Both were repeated on a host with a load average of 30 to 130
and 32 cores: at high priority, and pinned to few cores with `--timeout-scale 1` and 45 s of faults.

| Run | Processors | Binary | Result |
|---|---|---|---|
| Seed 301: 1,000/s, 200 accounts, a round trip of 5 ms | high priority, 150 s of faults | `092c70f` | Passed |
| | 2 cores | `092c70f` | Passed |
| | 1 core | `092c70f` | `progress`: `OVERLOADED`, while 1,100 to 1,850 calls per second succeeded |
| Seed 302: 2,000/s, 1,200 ranges on 3 nodes | high priority, 90 s of faults | `092c70f` | No violation. Stopped during the final repair, in which two decommissions moved 5 replicas per second. |
| | 2 cores | `092c70f` | `progress`: `OVERLOADED`, at 1,000 to 1,700 per second |
| | 2 cores | `bfd9a3f` | No violation, but not repaired in time. It has no backup, new nodes or decommissions. |
| The same without faults, for 12 s | 2 cores | both | `progress`: `OVERLOADED` |

The violations that the reports list are all refusals of admission control, and the last row gets them without any fault. The load exceeds
the capacity, and the check rightly demands spare capacity. With enough processors, the backlog of an outage of 9 s was gone within 1 s.

## Open

- Under three times its capacity, one 8-vCPU machine that also runs the load generator keeps 77% of its goodput
  (53% earlier), and suspected a live peer 7 times in ten minutes.
  Separate machines kept 84% of their transfers at 2.25 times, for 45 s.
- The leader balancer made 56 moves in ten minutes of steady load on nine nodes.
- p99 does not stay below 50 ms during repair. A watchdog on the event loop showed batches of 25 to 60 ms
  while a new replica caught up, and on a shared disk syncs of 200 ms at all nodes together.
- A leader that only some gateways cannot reach stays the leader. Forwarding through a follower would
  not suffice, because the leader would take the gateway for dead and resolve its locks.
- On separate machines, one restart took 7.8 s, and one series of pauses fell
  below 25,000/s for most of its second half. Neither cause is known.

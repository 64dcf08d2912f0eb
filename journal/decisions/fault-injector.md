# One fault injector

## Problem

The simulation, `kalden chaos` and `stallbench` each killed, paused and damaged in their own way. A fault that one learned, the
others lacked: only the simulation could put a damaged disk beside a lagging replica, and real processes never met a
backup, a drain or a restore under faults. The losses of acknowledged transfers needed such combinations.

## Options

| Option | Result |
|---|---|
| Faults as blocking code on goroutines, as in the old `chaos` | Not built: a simulated run would no longer depend on its seed alone. |
| Faults as callbacks on one loop, over a cluster interface | Chosen. The simulation's world and the real event loop both supply `Now` and `After`, and no fault needs a lock. A real kill or copy blocks the loop, which only lengthens other faults. |
| A second, weaker version of each fault that real processes cannot do | Rejected. Such a fault names a capability and is omitted without it. Only lag and unreachability have two mechanisms: a cut link, or a kill and a pause. |

A paused node does not lag, since its socket buffers fill meanwhile, so lag on real processes is a kill.

Clock steps stay in the simulation. Time namespaces do not shift the wall clock, and Go reads it without libc, so
it would take root or a hook in the server. Partitions of real processes need root, or a proxy that can tell which process connects.

## Size

We expected the code to shrink. Without tests, the four packages and `devcluster` grew by about 1,100 lines from 6,020. Only some 400
lines had been duplicates. The interface takes 180, each implementation needs adapters, and real processes gained node
commands, a backup and a restore, which is most of the 680 lines of `localcluster`.

## What failed

- The simulation's last stage moves a request range onto two nodes of one rack, in order to destroy it. The scheduler ends a move
  that it has not started, and with slow snapshots it won for 90 s (2 of 40 seeds). One change of placement's leader before each
  retry was not enough. The stage now keeps changing that leader until the move is complete.
- The simulation once lacked one method of a capability, and so the whole capability. That showed at once, because a run refuses
  the name of a fault that its cluster does not support.
- A copy of a real backup first consisted of hard links. Its writer then held the original's lock too, and the original never attached again.

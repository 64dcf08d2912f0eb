# Ledger clock

## Problem

The oracle dated timestamps by the lower median of the live voters' wall clocks. With two of three clocks 400 days
fast for three seconds, every later transfer was signed with one instant 400 days ahead, both lags read 0, and the
tail stopped splitting, because its split key was never reached. With one node dead, one slow clock was the median and
froze time. No test noticed: the simulation moved one clock at a time, and the checker looked only at order.

## Options

Only the chosen design was built; the figures of the others are computed.

| Option | Why not |
|---|---|
| The median of all voters, not only the live ones | Servers share a time source, so they step together. |
| Bound each raise of the limit by the leader's monotonic time | A new leader does not know how long the election or the outage took. |
| The leader's clock rules, and followers copy it from log entries | An entry can be applied hours after it was written. A leader whose virtual machine was frozen would set everybody back. |
| A time in every heartbeat | A frame that waited in a socket during a pause looks fresh, and every frame of every node pays for it. |
| Every replica takes the maximum | One fast monotonic clock drags all. |
| Replicas probe each other, take the median, and each slews (chosen) | 50 small frames a second among five voters. |

A probe's round trip bounds the answer's error, so an answer that a pause delayed is dropped. A sample is an interval,
and a clock within it counts as equal. Taking its midpoint or an end would turn network delay into drift.

The epoch is replicated. Without it, a voter that was cut off during a step could bring the old time back after two
restarts. The clock itself is not persisted, because a monotonic time means nothing after a reboot. On Linux it is
`CLOCK_BOOTTIME`: Go's monotonic clock stops during a suspend, and `kalden dev` on a laptop would lose every night.

## Timestamps that are ahead

| Speed of timestamps | A lead of 400 days lasts | Fault |
|---|---|---|
| Zero, as before | 400 days | One instant for all transfers; no tail split, no lag |
| One eighth (chosen) | 457 days | |
| One half | 800 days | |
| Slewing only | 2,200 years | |

Undoing such a lead at once would need a date apart from the timestamp in every signed record.

## After an outage

Two restarted voters cannot tell a third that is dead from one that is paused, nor wrong clocks from a long outage.
Waiting for all voters would turn one dead server into an outage; not waiting would lose the race against a voter
that answers a millisecond later. The wait is a twentieth of the apparent outage, up to 10 s, so it is long only when the
possible error is large.

## What went wrong

- A restarted voter first took the point of the sample's interval nearest to its wall clock. With wall clocks far
  ahead, two such voters put the ledger 46 ms ahead, the length of that interval. It now takes the earliest point.
- The planted bug "a new leader ignores the limit" stopped being caught. It had relied on wall clocks that differ, and
  ledger clocks do not. The fault `frozen_machine`, which stops a monotonic clock, exposes it again.
- The probes shifted the timers of a simulated idle cluster, and a periodic read then coincided with two ticks of one
  store, which counted as a late read. That test had passed by luck of phase; the store now compares the reads.

# Rolling upgrades

## Problem

Wire versions 1 and 2 compared one number in the handshake and closed on any difference, so each change of a
frame or operation stopped all 600 nodes. A handshake alone cannot fix that: a leader that accepts a new
operation replicates it to followers, and a replica that meets an unknown operation stops its range.

## Options

| Option | Verdict |
|---|---|
| A version per connection, and encoders that consult it | Rejected. A log entry outlives its connection, and reaches replicas that its sender never talks to. |
| One cluster version; every binary decodes all versions that it supports | Chosen. Only the origin of an operation tests it, with one atomic load. |
| An operator's command raises it | Rejected as one more step to forget. One process left on the old binary gives the same window for a rollback. |
| The version in the oracle's range, which every gateway already calls | Rejected. Only placement knows the members, and the oracle is on the path of every transfer. |
| Descriptions inside the five reports a second | Rejected. They would be about 400 bytes each, and absent for a process that is down. A separate check-in sends a digest once a second, and writes only a change. |

## Decisions

- A process that is down holds the version back, also after its replicas were rebuilt. It may return, and being refused then would surprise its operator.
- The raise is a compare-and-swap on the table of descriptions. A delayed raise therefore cannot pass a downgrade that was recorded meanwhile.
- The hello carries the oldest version, the latest one, and the cluster version. With only a range, a new binary that had dropped the cluster's version
  would look like proof that all others are too old, and they would exit.
- A downgrade in the second before the raise can be missed. That process exits at its next check-in or handshake, and its peers close its connections within 250 ms.
- A process believes the cluster version of any authenticated peer, because a process that is too old cannot reach placement. Each claim descends from a committed raise.
- The check-in runs only in real processes, because it reads and writes files. The simulation runs with the latest version active.

## Test

`TestRollingUpgradeFailsNoTransfer` builds a second binary with `go build -overlay`. It has one more version, and a placement write that the first
binary does not know. Under 500 transfers/s the test upgrades, downgrades, leaves a gateway down, finishes, and starts the old binary again.
In one run on a shared machine with a load average of 27, no call failed, and the slowest transfer took 139 ms.

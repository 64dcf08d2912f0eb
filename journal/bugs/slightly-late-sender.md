# A leader that was a few milliseconds slow kept its ranges

**Found by** the independent review of the known bugs, a model.

**Symptom.** At a round trip of 2.2 ms, a leader that sent 5 ms late was not degraded, and the median latency stayed at 1.6 times normal.

**Cause.** The round trip had to exceed twice the peers' and be 5 ms longer. That margin allows for a busy process, but applied to every node.

**Fix.** For a node that uses under 40% of its CPUs, the margin is 2 ms plus the delay of its timers.

| Added delay (ms) | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Simulated p50 before, times normal | 1.13 | 1.31 | 1.38 | 1.73 | 1.62 | 1.02 |
| After | 1.13 | 1.31 | 1.38 | 1.03 | 1.02 | 1.02 |

On real processes, 5 ms degraded the node and 3 ms did not. Without a fault, at 300 to 8,000 transfers/s on an overloaded host, none of 1,144 periods met the new limit.

**Wrong guess.** A margin with eight times the timers' delay passed the simulated test, and would never have applied: real timers are 0.3 to 0.5 ms late even on an idle node.

**Undone once.** An independent review, a model, placed one of three nodes 4 ms away. It was degraded for good, and only a minority may be, so a peer with syncs of 60 ms never handed over.
The margin returned once [a worse cause displaced a steady delay](distant-node-blocked-handover.md).

**Test.** `TestSlightlyLateSenderHandsOverItsLeaders`.

**Cost.** A node that is always over 2 ms and a whole round trip farther away than the others counts as degraded under load, and leads nothing.

**Open.** A delay below the normal round trip is within the spread of healthy machines, and is not detected (`TestKnownBugSenderThatIsLateByLessThanARoundTripKeepsItsLeaders`).

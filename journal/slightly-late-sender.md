# A leader that was a few milliseconds slow kept its ranges (partly open)

**Found by** the independent review of the known bugs, a model.

**Symptom.** At a round trip of 2.2 ms, a leader that sent 5 ms late was not degraded, and the median latency stayed at 1.6 times normal.

**Cause.** The round trip had to exceed twice the peers' and be 5 ms longer. That margin allows for a busy process, but applied to every node.

**Fix.** For a node that uses under 40% of its CPUs, the margin is 2 ms plus the delay of its timers. The factor stays. Gateways and single links keep 5 ms.

| Added delay (ms) | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Simulated p50 before, times normal | 1.13 | 1.31 | 1.38 | 1.73 | 1.62 | 1.02 |
| After | 1.13 | 1.31 | 1.38 | 1.03 | 1.02 | 1.02 |

On real processes, 5 ms now degrades the node and 3 ms does not. Without a fault, at 300 to 8,000 transfers/s on an overloaded host, none of 1,144 periods met the new limit.

**Wrong guess.** A margin with eight times the timers' delay passed the simulated test, and would never have applied: real timers are 0.3 to 0.5 ms late even on an idle node.

**Still open.** A delay of up to about 1.5 round trips. Healthy pairs of virtual machines differ by a factor of two, so a lower factor would degrade healthy nodes.

**Tests.** `TestSlightlyLateSenderHandsOverItsLeaders`, and the expected failure `TestKnownBugSenderThatIsLateByLessThanARoundTripKeepsItsLeaders`.

**Cost.** A node that is permanently 2 to 5 ms farther away than its peers, at twice their round trip, is now degraded.

# A recovered node kept a slow one from handing over

**Found by** the independent test of the core, a model.

**Symptom.** One node's network was slow and recovered. When that of another became slow, it kept its leaders for 9.5 s instead of 2 s.

**Cause.** Only a minority may be degraded, and the first node still counted during its hold time of 5 to 80 s.

**Fix.** A node that only this rule keeps from being degraded says so in its probes. A peer that has had no cause for a second then ends its hold time,
and begins its probation. The slow node is degraded after 1.65 to 1.9 s, and a minority stays a minority.
A node that has shed its load also looks recovered, so a node may ask only if it has not been degraded for 30 minutes. Load can thus evict each node early once, and then meets the hold times.
It never asks for `starved_cpu`: on three saturated nodes with 1,200 ranges, that cause follows the leaders, and each handover adds to the overload.

**Attempt, undone.** A node with delay or loss needed only half of its peers to be fit. Two of three nodes could then be degraded, and nothing bounded the evictions.

**Tests.** `TestRecoveredNodeDoesNotDelayTheHandoverOfASlowOne`. `TestOnlyMinorityIsDegraded` had required this bug. It now moves a delay with the load for ten minutes, and checks the minority every 10 ms, and the hold times.

**Cost.** One optional byte in a probe. A node that is starved of CPU time, or becomes slow for the second time within 30 minutes, still waits for the hold time of a recovered peer
(`TestKnownBugRelapseWaitsForTheHoldTimeOfARecoveredNode`).

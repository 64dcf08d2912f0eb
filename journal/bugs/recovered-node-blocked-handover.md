# A recovered node kept a slow one from handing over

**Found by** the independent test of the core, a model.

**Symptom.** One node's network was slow and recovered. When that of another became slow, it kept its leaders for 9.5 s instead of 2 s.

**Cause.** Only a minority may be degraded, and the first node still counted during its hold time of 5 to 80 s.

**Fix.** A node that only this rule keeps from being degraded says so in its probes. A peer that has had no cause for a second then ends its hold time,
and begins its probation. The slow node is degraded after 1.65 to 1.9 s, and a minority stays a minority.
A node that has shed its load also looks recovered. So one of the two must have had a fault of its own: a cause that lasted for two periods after its last leader had left.
A node never asks for `starved_cpu`: on three saturated nodes with 1,200 ranges, that cause follows the leaders, and each handover adds to the overload.

**Attempt, undone.** A node with delay or loss needed only half of its peers to be fit. Two of three nodes could then be degraded, and nothing bounded the evictions.

**First fix, replaced.** A node could ask once in 30 minutes. Load could thus evict each node early once, and a real relapse waited for up to 80 s.

**Tests.** `TestRecoveredNodeDoesNotDelayTheHandoverOfASlowOne`, `TestRelapseDoesNotWaitForTheHoldTimeOfARecoveredNode`, `TestReconnectedNodeDoesNotDelayTheHandoverOfASlowOne`.
`TestOnlyMinorityIsDegraded` had required this bug. It now moves a delay with the load for ten minutes, with instant and with slow handovers, and checks the minority every 10 ms, and every hold time.

**Cost.** A few optional bytes in a probe. A node that is starved of CPU time still waits for the hold time of a recovered peer. So does any node if neither has shown a fault of its own,
as when the peer's fault ended within 0.5 s of its handover. Both cases look exactly like load that follows the leaders.

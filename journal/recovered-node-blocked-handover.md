# A recovered node kept a slow one from handing over

**Found by** the independent test of the core, a model.

**Symptom.** One node's network was slow and recovered. When that of another became slow, it kept its leaders for 9.5 s instead of 2 s.

**Cause.** Only a minority may be degraded, and the first node still counted during its hold time of 5 to 80 s.

**Attempt, undone.** A node with delay or loss needed only half of its peers to be fit, and handed over in 1.4 s. But two of three nodes could then be degraded.
Load can cause delay on a narrow link, and a node that has shed its load also looks recovered, so that load might evict each node in turn. No test ruled that out.

**Test.** `TestKnownBugRecoveredNodeDelaysTheHandoverOfASlowOne`.

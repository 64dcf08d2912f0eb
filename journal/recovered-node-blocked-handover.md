# A recovered node kept a slow one from handing over

**Found by** the independent test of the core, a model.

**Symptom.** One node's network was slow and recovered. When that of another became slow, it kept its leaders for 9.5 s instead of 2 s.

**Cause.** Only a minority may be degraded, and the first node still counted during its hold time of 5 to 80 s.

**Fix.** A node with delay or loss needs only half of its peers to be fit. The rule stays for CPU and disk: a node that has shed
its load also looks recovered, and ignoring it would let that load evict each node in turn.

**Test.** `TestRecoveredPeerDoesNotHideASlowNetworkWhileOneNodeStaysFit`. `TestOnlyMinorityIsDegraded` had required this bug, and now uses a CPU fault.

**Cost.** One of three nodes may lead everything until the first hold time ends.

# The dead server of a power cut could not be decommissioned

**Found by** the independent test of replication and placement, a model. With six live nodes of seven, `kalden node decommission` answered that one live node would remain.

**Cause.** A circular wait. The check counted only trusted stores. A store stays untrusted while one of its history ranges waits, and the decommissioning is what ends that wait.

**Fix.** The count of remaining nodes includes untrusted stores. It only ensures that three nodes can hold the replicas. The checks of a drain and of `init replace`,
which allow an operator to stop or destroy a node, still count no untrusted store toward a quorum. In this state, `init replace` is therefore refused until the history has resumed.

**Test.** `TestUntrustedNodesRemainAfterADecommissioning`.

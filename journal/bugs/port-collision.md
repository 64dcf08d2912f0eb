# A restored test cluster lost its ports to another test

**Found by** a CI run on a clean clone.

**Symptom.** `TestChaosPassesOnLocalCluster` failed: the port of the restored cluster "belongs to another running cluster".

**Cause.** `Cluster.Stop` released the ports. Ten tests stop a cluster, restore it at the same addresses and start it seconds later, while other tests draw random ports from the same 6,000.

**Fix.** A stopped cluster keeps its TCP ports bound, without listening, for ten minutes. A new cluster binds without `SO_REUSEADDR`, so it avoids them; a reopened or restored one binds with it. Two earlier corrections had changed single tests, and missed the others.

**Test.** `TestNewClusterAvoidsThePortsOfAStoppedOne`.

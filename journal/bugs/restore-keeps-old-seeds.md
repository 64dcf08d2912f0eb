# A new cluster kept the seeds of another cluster's topology

**Found by** the independent test of the operator's tools, a model, from the code. Five restores of 24 nodes started nevertheless.

**Cause.** `restore --topology` with the lost cluster's `operator/topology.json` draws new hosts for placement and the oracle, but kept only the listed `seeds`.
If none of those has a replica, no process can find a route.

**Fix.** The hosts of the system ranges are always added to the seeds.

**Test.** `TestSeedsOfANewClusterIncludeItsSystemHosts`.

**Cost.** None.

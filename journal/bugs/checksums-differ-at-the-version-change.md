# Equal replicas differed while the cluster version rose

**Found by** the independent test of recorded histories, a model.

**How it showed.** An operator had split the journal of 9867983 inside the later span of the search index. For 0.2 s after the rise to cluster version 5, that range's replicas had different checksums, so an audit would have failed. No data differed.

**Cause.** An index range that was never written saves no position below version 5, as 9867983 does, and a zero position from then on, as b2df62df does. Each node decides that by its own knowledge of the version.

**Fix.** The gateway compares an index range again after 2 s if its replicas differ, and reports that second result. One encoding for both versions was rejected: it would differ from one of the two releases for the whole upgrade.

**Test.** The script `equal-replicas-differ-during-upgrade`.

# Two releases disagreed on the checksum of a range in the span of the index

- **Found by:** the independent history test, a model.
- **How it showed:** during the upgrade from 9867983, the audit reported different checksums for intact replicas, if an operator had split the journal inside the span that later became the search index.
- **Cause:** the new release appended the index position to the saved state of that range, also below cluster version 5. The state is part of the checksum, and of a snapshot.
- **Fix:** a range that was never written saves no position while the cluster version is known to be below 5.
  Omitting every zero position was rejected: b2df62df saves it, so each new index range would have differed during the next upgrade.
- **Test:** `TestUnwrittenIndexRangeSavesTheStateOfItsPeers`.
- **Cost:** nodes learn the version up to a second apart, and in that second the checksums of such a range can still differ.

# Searches failed while the first archive range had no leader

**Found by** the independent test of replication and placement, a model. After a power cut with one dead voter of the first archive range, or the death of two and a
restart of the gateway, every search and trial balance failed. Hot ranges whose own cold ranges had leaders archived nothing.

**Cause.** After each start, the indexer and the archiver repeated the split at the start of the archive. Only the leader of the first archive range answers that request.

**Fix.** Each asks a range that it needs anyway, and splits only if that range still spans the boundary: the indexer the last range of the index, and the archiver the range of its own rows.

The indexer's case was also [found separately](many-index-ranges-stop-indexer.md); this form also covers an index that does not exist yet.

**Cost.** One more request per start.

**Tests.** `TestSearchesContinueWhileTheArchiveWaits` and `TestArchivingContinuesWhileTheFirstColdRangeWaits`.

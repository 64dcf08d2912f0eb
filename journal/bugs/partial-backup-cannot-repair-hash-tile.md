# A partial backup could not repair a hash tile

**Found by** the independent test of snapshots and restores, a model.

**How it showed.** One flipped bit in a partial tile of level 1 failed every round until the history was attached, and receipts got 503.

**Cause.** The repair computed each hash from the bundle below it. Neither the backup nor the cluster had the bundles before the base. The scan instead copied those hashes from the damaged file.

**Fix.** Both take them from the base that the cluster sends in each round. A partial backup that loses all its files under a running writer also begins at that base again.

**Test.** `TestPartialBackupRepairsHashTilesWithoutHistory`.

**Cost.** None.

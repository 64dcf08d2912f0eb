# A range recovery ended a conflict

**Found by** a review, a model, as a suspicion. A simulation then showed it.

**How it showed.** Two replicas had committed different entries, and had stopped. `range recover` with one of their nodes among the lost ones continued from the other history, and reported no conflict.

**Cause.** Only `accept-data-loss` looked at the cause of a wait. The exclusion of a store ends every conflict with it, also in a range that is not lost and that no replay checks.

**Fix.** No store is excluded and no replica forced while any replica reports a conflict. The change only adds a refusal, before the first write.

**Test.** `TestRecoveryEndsNoConflict`.

A restart had the same effect while the other side was down: the conflict was only in memory, and the remaining two replicas served their history again. A replica now writes it to the store's metadata at once
(`TestConflictOutlastsRestartsWhileItsPeerIsDown`). It stays unless the other store is excluded.

**Cost.** A new kind of metadata key. Such a cluster must be restored, as the docs already said.

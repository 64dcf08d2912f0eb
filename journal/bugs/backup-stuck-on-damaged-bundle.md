# A damaged bundle of a failed round stopped the backup

**Found by.** The independent test of suspected bugs, a model.

**How it showed.** Every round failed with "differ from those exported earlier", also after a restart.

**Cause.** An export fetches reused bundles again after a wrong root hash, but the check of the first bundle had another error.

**Fix.** That check causes the second fetch too.

**Test.** `TestDamagedBundleOfAFailedRoundIsFetchedAgain`.

**Cost.** None.

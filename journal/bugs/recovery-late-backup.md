# A repeated range recovery ignored the backup, but reported its recovery point

**Found by** the independent recovery test, a model.

**How it showed.** After an interrupted run without a backup, a run with one lost all 100 transfers that the backup had, and told clients to repeat only later ones.

**Cause.** The supply silently skipped a range that an earlier run had replayed.

**Fix.** It now refuses a source with an outcome that the stored decisions lack. Those decisions exist only after the operator has accepted the loss.

**Test.** `TestRecoveryRefusesBackupOfOtherClusterAndBackupAfterAcceptedLoss`.

**Cost.** None.

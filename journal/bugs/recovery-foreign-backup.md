# A range recovery took records from the backup of a rehearsal

**Found by** the independent recovery test, a model.

**How it showed.** A rehearsal's test transfer of 1,000,000 was committed in the real ledger.

**Cause.** The backup was checked only against the root key, which a fork shares.

**Fix.** The backup must name this cluster before a record is stored. For one of an earlier release, the cluster must know its ID or its checkpoint key, and the log must reproduce its checkpoint.

**Test.** `TestRecoveryRefusesBackupOfOtherClusterAndBackupAfterAcceptedLoss`.

**Cost.** Such an older backup that is not attached is refused if its checkpoint key neither belongs to a running gateway nor has signed the newest head.

**Wrong guess.** Comparing the logs is not enough: a rehearsal that was restored after the loss extends the real log.
Nor is an active key: a restored cluster inherits those of its original, whose rows then stayed after the
refusal, as the independent review, a model, showed (`TestInheritedKeyDoesNotIdentifyBackup`).

# The recovery of the journal forgot the attached backup

**Found by** the independent test of suspected bugs, a model.

**How it showed.** A receipt was released beside a stopped backup, and the newest checkpoint went from 104 records back to 4.

**Cause.** The attachment is in no other table, so the survivor's stayed.

**Fix.** Each gateway remembers the newest attachment that it has read, which precedes any use. If one has restarted, the backup's manifest restores it, and no checkpoint is served until that backup confirms a new one.
With neither, the operator must state that none is attached.

**Test.** `TestRecoveryOfJournalKeepsAttachment`.

**Cost.** Checkpoints and receipts can wait for the backup's next round, and cosigned ones for the witnesses' next. The attachment has a new JSON field.

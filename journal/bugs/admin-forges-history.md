# The role `admin` forged the history, and the audit passed

**Found by.** The independent test of access control, a model.

**How it showed.** After a restore from a snapshot, one call of `history:attach` stored a transfer with a zero signature. Its reversal paid 900,000, and both audits passed.

**Cause.** The gateway checked only the form of the rows, and the audit read only the records that the log names.

**Fix.** It has three parts.

- The restore creates a history key, and the cluster stores only pages that this key has signed.
- The gateway checks each record's signature and ID, also in a cluster that an earlier release has restored.
- A full audit counts all stored records up to the snapshot, and compares that with the size of the log there.

**Failed attempt.** The last two parts alone closed the reported case. But in a simulation, a history without its request rows then let an old key pay again, and no check of the rows that are present can show that.
Digests of all pages would, but the restore would have to replay the whole history to compute them.

**What remains.** The holder of the history key is trusted until an audit has passed. That is the operator who has run the restore with the root key.

**Cost.** `restore-history` of 1.1 million records took 24.0 to 24.7 s before, and takes 30.0 to 32.4 s (three alternating runs, with the cluster on the same four shared vCPUs).
It needs one more file on each machine. A full audit of such a cluster reads the records of the history twice.

**Test.** `TestHistoryWithoutItsRequestsIsRefused`, `TestRecordThatIsAddedToTheHistoryIsRefusedOrCounted`, `TestRecordOfTheHistoryThatTheLogLacksIsReported`.

# A repeated parallel restore restored another backup

**Found by.** The independent backup test, a model.

**How it showed.** `restore --parallel --allow-fork` was interrupted and then given a newer backup. All commands exited with 0, and the ledger had 600
of 1,200 transfers.

**Cause.** `--allow-fork` skipped the comparison of the plan with the backup, so that a rehearsal beside a live writer could resume. Nothing compared
the backup's ID.

**Fix.** A plan is reused only for the same backup ID and recovery point. If the same backup has grown, the operator chooses the earlier point with
`--keep-plan`. A task's output names its plan, so a node directory that is copied over one of an earlier plan reuses nothing.

**Test.** `TestPlanIsReusedOnlyForItsBackup`, `TestOutputIsKeptOnlyIfCompleteAndOfThePlan`.

**Cost.** Resuming a rehearsal beside a live writer needs the flag.

**Rejected, and what remains.** Comparing the location is not enough: a second `--once` extends the same one.

# A range recovery dropped cancellations and refusals after a missed change of the tails

**Found by** the independent test of the operator's tools, a model.

**How it showed.** The oracle's survivor had missed changes of the tails, the gateway had crashed, and one of two tails and a request range were lost.
`range recover --backup --allow-unattested` exited 0, and 16 of 40 keys that the backup had as `CANCELLED` then paid. So did an attested backup that only a second command had.

**Cause.** The changes were inferred from the evidence rows and the backup's records. They could select the complete tail for a refusal or cancellation that the lost one had,
and the supply dropped each outcome of a complete tail unread. The root hash shows such a record, but nothing shows an uncommitted outcome.
The same assumption disproved the rows of a request range's survivor. An outcome that only a gateway had made the gateway of the replay panic.

**Fix.** The inference also uses the backup's refusals, cancellations and undecided attempts, and the rows of the request table. No outcome is then omitted on the strength of its result.
If the oracle has ever been recovered, the following holds above the lowest watermark of a lost evidence range, or the command is refused:

- A tail that has lost nothing has the lock or row of each outcome of a backup, a gateway or a complete request range that the changes put there. The root hash still checks the sealed commits.
- The changes of an attested backup or of a gateway's `recent-outcomes` put no undecided attempt of that source in a lost tail that the oracle's do not select.

**Rejected.** To refuse each difference between the backup's changes and the oracle's. The inferred return to one tail nearly always differs, also if it moves no outcome.

**Cost.** One read per refusal or cancellation of that time in a complete tail, and a scan of the hot request table.
The refusal follows the exclusion, because a first command without the backup has already stored the changes. With the backup in the first command, it needs a missed interval that has no sample.

**Tests.** `TestRecoveryInfersMissedTailChangesFromUncommittedOutcomes`, `TestRecoveryRefusesOutcomeOfBackupThatCompleteTailLacks`, `TestRecoveryRefusesOutcomeOfGatewayThatCompleteTailLacks`,
`TestRecoveryRefusesCancellationThatCompleteTailLacks`, `TestRecoveryComparesTailChangesOfBackupWithOracle`, `TestRecoveryComparesInheritedTailChangesWithOracle`.

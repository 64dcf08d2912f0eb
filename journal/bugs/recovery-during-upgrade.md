# A range recovery during an upgrade erased the gateways' records

**Found by** the independent test of the recovery's fixes, a model.

**How it showed.** Two disks were lost during an upgrade from `0ed8e51`. The command refused until the gateways were upgraded, and that restart erased the only copy of 100 acknowledged transfers. The recovery of `0ed8e51` restored them.

**Cause.** The checked recovery needs steps that an old gateway lacks, and treated such a gateway as an obstacle instead of a source.

**Fix.** An old gateway keeps running, and gets only the step of its own release that writes its records to the survivors. It counts as covering nothing. An upgraded gateway runs the other steps, or else the command itself,
with a gateway's keys. Old nodes beside a lost replica are refused by name before any change: an upgrade costs a node no data.

**Test.** The script `disks-lost-during-upgrade`, on processes of `0ed8e51`; `TestGatewayOfEarlierReleaseOnlySuppliesRecords`, `TestRecoveryRefusesEvidenceRowInAnotherTail`.

**Cost.** The flag `--gateway-config`, a field in a node's survey, and one scan of each lost evidence range. If a request range is lost the operator must accept a possible loss, because an old gateway keeps no refusals.

A review found that the operator's copy of a gateway's directory can have a revoked checkpoint key, with which the release fails. The error now names `--gateway-config` (`TestLocalCoordinatorNamesGatewayConfigFlag`).

## Rejected options and wrong guesses

- **Fall back to the old protocol below cluster version 4.** It has the bugs that the checks exist for.
- **Let the old gateway start the recovery, supply, and then be upgraded.** Its start keeps a deposed leader's entries in cold ranges, takes the oracle's limit from its wall clock, and does not see waiting ranges.
- **Only supply.** If the oracle's survivor had missed a change of the tails, the old gateway kept that change and wrote its records to tails that no one read: 34 of 100 transfers were lost.
  It replaces its changes only by a longer list, so the recovery repeats the last one 16 times. A check of each row's tail refuses the case of more missed changes.

# A gateway of an earlier release skipped the newer checks of a recovery

**Found by** a model, by reading. A simulation then showed it.

**How it showed.** During an upgrade, the release of a recovery ran on a gateway of b2df62df, which left the locks of a rolled-back attempt. A delayed commit then applied a part of that transfer, and the command exited 0.

**Cause.** The command sent its steps to any gateway. One of an earlier release ignores the unknown fields `RolledBackIDs` and `NeedsPreview`, and answers as if it had acted on them.

**Fix.** If the description of a gateway shows an earlier release, the command sends the further steps to an upgraded gateway.

**Remains.** Without such a gateway the command only warns (`TestKnownBugRecoveryByAnEarlierGatewayAppliesAPartOfATransfer`). A refusal would make the operator restart a gateway,
whose memory can have the only copy of the newest records.

**Cost.** During an upgrade, the command fails if that gateway does. A repetition chooses again.

**Test.** `TestRecoveryPrefersAnUpgradedGateway`.

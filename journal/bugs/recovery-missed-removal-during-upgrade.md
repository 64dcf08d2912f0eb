# A range recovery missed a gateway that was removed during an upgrade

**Found by** the model that fixed [the same loss at cluster version 4](recovery-forgot-cancellation-of-revoked-gateway.md), as a limit. A simulation then showed it.

**How it showed.** At cluster version 3, a gateway with a revoked key showed an unanswered commit, died with the disks and was removed. The recovery rolled the commit back and asked for no acceptance.

**Cause.** Placement stores the timestamp of a removal only from version 4 on, because replicas of both releases must write equal rows.

**Fix.** The head's `announced_from` follows the raise of the version, and so every such removal. Unless the log is known to have no revocation, the gateways cover nothing before it, and nothing at all while no head has it.

**Test.** The three cases of `TestRecoveryReportsAnswersOfRemovedGatewayWithRevokedKey` with an upgrade. Two fail without the fix. The third needs no acceptance for a loss after the upgrade.

**Cost.** An undecided attempt from before the end of an upgrade needs an acceptance, even if all gateways were upgraded and none was removed. A journal that is lost by then needs `--backup` or `--without-backup`, as after a restart of a gateway.

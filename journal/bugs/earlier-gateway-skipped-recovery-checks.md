# A gateway of an earlier release skipped the newer checks of a recovery

**Found by** a model, by reading. A simulation then showed it.

**How it showed.** During an upgrade, the release of a recovery ran on a gateway of b2df62df, which left the locks of a rolled-back attempt. A delayed commit then applied a part of that transfer, and the command exited 0.

**Cause.** The command sent its steps to any gateway. One of an earlier release ignores the unknown fields `RolledBackIDs` and `NeedsPreview`, and answers as if it had acted on them.

**Fix.** If the description of a gateway shows an earlier release, the command sends the further steps to an upgraded gateway.

Without such a gateway the command at first only warned, because a gateway's memory can have the only copy of the newest records. It now refuses the release if the replay has left an attempt to roll back,
and asks for the upgrade of one gateway. By then the gateways have supplied their outcomes, and the journal has their coverage. A recovery without such an attempt still ends on the earlier gateway.

The remedy was measured on real processes of 9867983 and b2df62df, with one gateway whose memory had the only copy of 100 transfers, and a build that refused every release.

| The gateway is stopped with SIGTERM and upgraded | Result |
|---|---|
| After the refusal | It answered within 2 s. The repeated command restored all 100, and asked for no acceptance. |
| Before the first command, as a refusal before the exclusion would require | All 100 were restored, but the command could no longer rule out a loss, and needed `--force-exclusion`. |

**Cost.** During an upgrade, the command fails if the chosen gateway does. A repetition chooses again. A refusal prolongs the outage by the restart of one gateway and a second replay.
The command of an earlier release does not refuse.

**Tests.** `TestRecoveryPrefersAnUpgradedGateway`, `TestRollbackOfARecoveryNeedsAnUpgradedGateway` and the script `rollback-needs-upgraded-gateway`.

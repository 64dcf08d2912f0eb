# A recovery of placement silently forgot `rack prefer`

**Found by** the independent test of the operator's tools, a model.

**How it showed.** Placement's survivor was down during `rack prefer`. After `range recover` the order of the sites was empty, and neither the command nor the manual said so.

**Cause.** Placement is completed only from the reports of the nodes, which do not have the order.

**First attempt.** The command only warned: a gateway's last summary has no revision, so it could as well undo a later change.

**Fix.** Placement answers each announcement with the stored order and its revision. A gateway saves the highest that it has seen, and the recovery writes that one if the survivor's revision is lower.
The write is that of `rack prefer`, once per missed revision, so it needs no new cluster version. The warning remains for drains and decommissionings.

**A bug of the fix.** The recovered placement reused the lost revisions, so a gateway that returned later made the next recovery undo a newer order. The independent test of the fix, a model, found that.
`rack prefer` now raises the revision to 16 for each recovery in placement's epoch (`TestLostRackPreferenceUndoesNoLaterOne`).

**Cost.** One small file per gateway.

**Tests.** `TestRecoveryOfPlacementRestoresPreferredRacks`, `TestRecoveryOfPlacementNamesTheSettingsThatItMayLack`.

# A recovery of placement silently forgot `rack prefer`

**Found by** the independent test of the operator's tools, a model.

**How it showed.** Placement's survivor was down during `rack prefer`. After `range recover` the order of the sites was empty, and neither the command nor the manual said so.

**Cause.** Placement is completed only from the reports of the nodes, which do not have the order.

**Fix.** The command warns whenever it continues placement with a possible loss, and names the settings to check. It does not restore the order: a gateway's last summary has no revision, so it could as well undo a later change.

**Tests.** `TestRecoveryOfPlacementNamesTheSettingsThatItMayLack`, and `TestKnownBugRecoveryOfPlacementForgetsPreferredRacks` for the lost order.

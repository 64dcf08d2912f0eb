# A range recovery forgot the cancellation of a gateway whose key was revoked

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** A gateway with a revoked key cancelled a request key, and restarted with a new one. After a recovery without findings, the cancelled key paid.

**Cause.** The recovery finds the processes that may have answered by their active keys, and takes one that has certified its own key for the first. A cancellation needed no key.

**Fix.** A gateway that cannot sign cancels nothing.

That was incomplete: a later review lost a commit that only a lookup through such a gateway had shown. A process whose directory has a state file or a server generation
therefore counts as restarted, also with a new key. A fresh directory evaded that, so the same holds for any process that starts after the oracle has announced a revocation.

That left two silent losses, which the review had named and two tests then showed.

- A key that `0ed8e51` has revoked was never announced. The log's head now has a flag that only a new log gets, and that the revocation of a signing key or a sealer of an earlier release drops.
  Without it no process counts as the first. A revocation that no head has yet leaves its key active there, so its holder counts as silent.
- The holder of a revoked key showed an unanswered commit, died with the disks, and was removed before the recovery. Nothing named it any more. Placement now stores a timestamp from after each removed
  gateway was seen to have stopped, in the entry that removes it, so a lagging survivor has either that or the gateway. Every outcome that the gateway has shown has a lower final timestamp, and is not covered.

**Tried.** Treating no process as the first needs no flag. A young cluster, whose watermarks are zero, then always asked for an acceptance.

**Limit.** A gateway that placement takes for stopped, and that still reaches other nodes, can answer after it.

**Test.** `TestGatewayWithoutValidKeyCancelsNothing`, `TestNewKeyDoesNotHideRestartOfGateway`, `TestFreshDirectoryDoesNotHideGatewayWithRevokedKey`, `TestRecoveryReportsAnswersOfRemovedGatewayWithRevokedKey`.

**Cost.** Such a gateway answers 503 to a cancellation, as it does to a transfer. The removal of a gateway needs the oracle. In an upgraded or restored cluster, a gateway that was added after the survivor's last entry counts as restarted.

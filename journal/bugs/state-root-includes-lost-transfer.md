# A state root included a transfer that a recovery had lost

**Found by.** The independent test of the operator's tools, a model.

**How it showed.** A root began within a second before a gateway and two disks were lost. After `range recover --accept-loss` the cluster committed that root with the
lost transfer in it. No later export or backup verified, and no further root was published, not even with `--rebuild`.

**Cause.** Pages and segments were stored before the cutoff was sealed; only the root's commit waited. The recovery checked committed roots, but kept those rows.
A requested rebuild also waited for the pending root, which failed forever on them.

**Fix.** Nothing is computed before the cutoff is released. That leaves the rows of an earlier release, and a checkpoint that is lost together with its records. For those, a recovery
with an accepted loss drops the pending root and requests a rebuild, unless a known checkpoint covers every cutoff. A rebuild now replaces a pending root.

The review of that fix, a model, found two gaps. A running gateway of an earlier release already had the pending root in memory, and committed it after the recovery. No write to the head
stops that, so the acceptance is now refused until such gateways are upgraded. A silent gateway counts as one unless it is named as lost, and the leases of the segments reveal a root that the head's survivor has missed.
Cancelling the root's request would need no upgrade, but would write a new attempt to incomplete ranges, and was not tried.
That alone failed the same script: the upgraded gateway was already waiting for the release, and then used the old rows. It now reads the head again after that wait.
And if only the newest root's record was lost, proofs answered 404 until midnight. Every accepted loss now requests a root, and proofs answer `UNAVAILABLE` until it exists.

**Tests.** `TestLossUnderAPendingRootWaitsForASilentGatewayDuringAnUpgrade`, `TestLossWaitsForEarlierGatewaysUnderARootThatTheHeadLacks`,
`TestRootThatIsDroppedBeforeItsReleaseIsNotCommitted`, `TestLossOfTheNewestRootsRecordRequestsAnother`, `TestLossWaitsForEarlierGatewaysOnlyUnderAPendingRoot`, `TestNoRowIsComputedBeforeTheCutoffIsSealed`, `TestStateRootIsRebuiltAfterAnAcceptedLoss`, `TestRebuildReplacesAPendingRootThatAlwaysFails`.

**Cost.** A root's work starts about a second later, and not while an attached backup is behind. An accepted loss can cost one read of the whole ledger.

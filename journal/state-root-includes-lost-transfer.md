# A state root included a transfer that a recovery had lost

**Found by.** The independent test of the operator's tools, a model.

**How it showed.** A root began within a second before a gateway and two disks were lost. After `range recover --accept-loss` the cluster committed that root with the
lost transfer in it. No later export or backup verified, and no further root was published, not even with `--rebuild`.

**Cause.** Pages and segments were stored before the cutoff was sealed; only the root's commit waited. The recovery checked committed roots, but kept those rows.
A requested rebuild also waited for the pending root, which failed forever on them.

**Fix.** Nothing is computed before the cutoff is released. That leaves the rows of an earlier release, and a checkpoint that is lost together with its records. For those, a recovery
with an accepted loss drops the pending root and requests a rebuild, unless a known checkpoint covers every cutoff. A rebuild now replaces a pending root.

**Tests.** `TestNoRowIsComputedBeforeTheCutoffIsSealed`, `TestStateRootIsRebuiltAfterAnAcceptedLoss`, `TestRebuildReplacesAPendingRootThatAlwaysFails`.

**Cost.** A root's work starts about a second later, and not while an attached backup is behind. An accepted loss can cost one read of the whole ledger.

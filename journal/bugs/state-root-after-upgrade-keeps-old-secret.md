# The state root just after an upgrade kept the old secret

**Found by** the independent test of the operator's tools, a model.

**How it showed.** `rolling-restart` and then `evidence publish-state` both succeeded. In three of four runs that root had the unnumbered secret, which every earlier export contains.

**Cause.** The cluster version rises about 2 s after the last restart, and gateways learn that at their next check-in. The gateway chose the secret by the version that it knew.

**Fix.** Below version 4, a gateway asks placement before it begins a root. It adopts that version, and if all members support version 4 it begins no root until the rise.

**Test.** `TestStateRootJustAfterTheLastUpgradeHasANewSecret`.

**Cost.** Such a root begins a few seconds later. Below version 4, no root begins while placement is unavailable.

**Open.** The fix's independent test, a model, showed a remaining window of 2 s after a full restart: a node whose first check-in failed is still listed with its old version
(the script `state-root-after-full-restart-keeps-old-secret`).

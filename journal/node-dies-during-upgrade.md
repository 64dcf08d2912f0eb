# A server that dies during the upgrade cannot be given up (open)

**Found by** the independent test of the membership fixes, a model.

**Symptom.** One node died while another first started this release. Their ranges waited, and `node accept-data-loss` failed, because the gateway still ran `0ed8e51`.

**Cause.** A store of `0ed8e51` has no [anchor in memory](machine-image-is-trusted.md), so it waits for all voters once. The recovery that ends the wait needs calls that only upgraded processes have.

**Fix.** None yet. Trusting such a store would let any image from before the upgrade lose transfers. Upgrading the other processes works, but a restarted gateway forgets its outcomes, so the operator must accept a possible loss.

**Test.** The expected failure `TestKnownBugs/node-dies-during-upgrade`; its `--control` shows that remedy.

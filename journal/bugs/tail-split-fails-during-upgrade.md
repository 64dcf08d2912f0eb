# `range split --evidence-tail` failed between the upgrade of the nodes and that of the gateways

**Found by** the independent test of upgrades, a model.

**Symptom.** The command failed with "is not a valid split key" on a healthy cluster.

**Cause.** Upgraded nodes accept only keys at the start of a window of record groups, which only upgraded gateways compute.

**Fix.** Below cluster version 5, the node rounds the key down itself.

**Test.** The script `tail-split-fails-during-upgrade`.

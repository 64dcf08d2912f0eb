# A range recovery could not name a node that was replaced at a new address

**Found by** the independent recovery test, a model.

**How it showed.** The command asked for the old address, and then refused it as no node of the cluster.

**Cause.** It accepted only the registry's current addresses.

**Fix.** It accepts the address of any member. If a lagging survivor of placement lacks exactly as many names as there are silent members without one, it takes them for those.

**Test.** `TestPreviousAddressNamesLostStore`.

**Cost.** None.

# A node with forwarders took no detour to placement

**Found by** the independent scale test, a model, from the code. Only a unit test has shown it.

**Symptom.** While two racks are cut off from each other, the nodes of one could not reach a placement leader in the other.

**Cause.** Forwarders share the node's rack, and the last resort was the direct link, without the detour that other requests take.

**Fix.** It takes that detour too.

**Test.** `TestNodeWhoseForwardersAreCutOffTooTakesADetour`.

**Cost.** None.

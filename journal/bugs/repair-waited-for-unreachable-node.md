# A repair waited 30 minutes for a node that its leader could not reach

**Found by** the independent scale test, a model.

**Symptom.** A hot follower died, and the link between its leader and the chosen standby was cut. The ranges stayed at two copies.

**Cause.** A move checked only that its target reports to placement, and the next attempt preferred the same learner.

**Fix.** A move ends once the leader has reported the learner as silent for 3 s. Repairs, the hot set and balancing then avoid that pair for 10 minutes.
If a repair has no other candidate in the rack, another voter takes over the range and sends the copy.

**Test.** `TestRepairEndsAlthoughTheLeaderCannotReachItsTarget`.

**Cost.** A learner that is silent for 3 s because of overload is avoided too.

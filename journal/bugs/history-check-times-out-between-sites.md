# The history check never ended between sites

**Found by** the independent test of replication and placement, a model. With 128 hot ranges and round trips of 10 ms, an empty archive range did not resume after `replace_after`.

**Cause.** One deadline of 2 s covered two sequential calls per hot range, and each retry started over. One silent voter also used up the time of the next.

**Fix.** Each call has its own timeout. The duration of a check does not affect its safety: the member must have been complete at some time after the check began,
and a change of the members or of their liveness voids the check.

**Test.** `TestHistoryCheckOfManyHotRangesBetweenSites`.

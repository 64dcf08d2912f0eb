# The status blamed placement for an outage of the oracle

**Found by** the independent test of the console, a model. With `timeout_scale` 6 and an oracle without a majority, the console said "Placement does not answer".

**Cause.** The first probes have a scaled timeout, which exceeded the console's fixed deadline. No time was left to ask placement for its summary.

**Fix.** They get at most half of the remaining time.

**Test.** `TestProbeTimeoutLeavesTimeForTheSummary`.

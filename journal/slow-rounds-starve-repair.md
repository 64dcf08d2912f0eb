# Slow rounds on all nodes starve a repair (open)

**Found by** a CI run on a busy machine, after the earlier load of `TestLoopNeverWaitsForFile` was put back.

**Symptom.** A rebuild did not end within two minutes, and terms reached 80. Four copies of the test on six shared cores all failed; alone it passes.

**Cause.** Not isolated. A round of 500 ms hands the leaders over even if all stores are slow, and admin requests wait behind reads. The [lower limit on the reads of a slow round](slow-reads-move-leader.md) may add to it: 0 of 8 runs passed with it and 2 of 5 without, under uneven load. `0ed8e51` finished the repair in its one run, after about 250 elections.

**Fix.** None. A backoff of handovers, with admin requests first, still failed 4 of 4 runs. The next step is to compare builds with and without that limit under equal load.

**Test.** The heavier load is the expected failure `TestKnownBugSlowRoundsStarveARepair`. `TestLoopNeverWaitsForFile` keeps the load that it has in `0ed8e51`.

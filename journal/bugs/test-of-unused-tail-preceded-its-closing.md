# The test of an unused tail killed its survivor too early

**Found by** a developer, a model, after unrelated changes had shifted the simulation.

**How it showed.** `TestRecoveryChecksLostTailThatOracleHasNotSelected` found that the replay began before the time in which the second tail was unused.

**Cause.** The survivor's closed bound was 147 ms below the decrease of the tails, so the recovery rightly began there. The test had assumed that the sealer closes the tail within a second.

**Change.** The setup waits for a sealed head after the decrease. The assertions are the same.

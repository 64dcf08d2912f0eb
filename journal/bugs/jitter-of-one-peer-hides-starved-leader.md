# The jitter of one peer hides a starved leader

- **Found by:** an independent review, a model. It is a regression of the [rule for starved peers](overload-outlasts-restart.md#three-further-causes).
- **How it showed:** of three nodes, one follower paused for 65 ms once a second. The leader then got 10% of its CPU time, and kept all its ranges.
- **Cause:** the rule took the upper median of the peers' `peakDelay`, which of two is the worse.
- **Fix:** of two peers, both must have paused. Each reports its own pause, because the `peakDelay` of a healthy node rises when both its peers pause. From three peers on, half of them suffice as before.
- **Test:** `TestJitterOfOnePeerDoesNotHideStarvation`. `TestNodeKeepsItsLeadersWhileItsPeersAreStarvedToo` is unchanged.
- **Cost:** one optional byte in a health message, which earlier releases ignore. Their pauses do not count during an upgrade.

Jitter [still delayed](jitter-of-one-peer-delays-handover.md) the handover, because it raised the round trip that the leader compares its own with. Simulated seconds until the leader is degraded:

| The peer's pause, once a second | None | 65 ms | 80 ms | 120 ms | 200 ms |
|---|---|---|---|---|---|
| Before the fix | 1.3 | Over 30 | Over 30 | Over 30 | Over 30 |
| With the fix, and also without any rule for starved peers | 1.3 | 1.6 | 2.8 | 2.2 | 4.3 |

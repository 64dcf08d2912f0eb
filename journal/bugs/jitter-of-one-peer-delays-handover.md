# The jitter of one peer delayed the handover of a starved leader

- **Found by:** the measurements for an [earlier fix](jitter-of-one-peer-hides-starved-leader.md), by a model.
- **How it showed:** of three simulated nodes, one paused for 80 to 200 ms once a second. A leader with 10% of its CPU time was degraded after 2.2 to 4.3 s, instead of within 2 s.
- **Cause:** a node compares its round trip with the upper median of its peers', which of two is the worse.
- **Fix:** if exactly one of two peers reports a pause, the comparison with the other suffices for `starved_cpu`. The other causes and larger clusters are unchanged.
- **Test:** `TestJitterOfOnePeerDoesNotDelayAHandover`.
- **Rejected:** the lower median for every comparison. It passes that test too. But in 320 simulated runs of 20 s in which all three nodes paused at random, it degraded a node once. The fix and the earlier code never did.

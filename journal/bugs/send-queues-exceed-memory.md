# Send queues can exceed a node's memory

- **Found by:** reading the code; [node-memory.md](../measurements/node-memory.md) has the measurements.
- **How it showed:** each peer that stopped reading could hold 32 MiB of queued frames and as much in its writer, so 50 such peers could take over 1.5 GiB, whatever `memory_mib` was.
- **Cause:** the bound was per peer.
- **Fix:** once all peers together hold 128 MiB, each may queue only 2 MiB.
- **Test:** `TestStalledPeersShareOneBoundOnTheirQueues`.
- **Cost:** one atomic addition per queued frame. While several peers are stalled, a burst to a healthy one can lose frames, which the protocols repeat.

## Rejected options and wrong guesses

- A node once reached 2.8 GB at a bound of 1,500 MiB. That was not reproduced, so it is not known whether these queues caused it.

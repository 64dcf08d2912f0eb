# Queued requests kept their frames in memory

- **Found by:** the run of [three sites with too little memory](../measurements/three-sites-at-the-target.md), where nodes exceeded `memory_mib` and one heap had 139 MiB of received frames. The cause was found by reading, by a model.
- **How it showed:** in a test, 100 small requests that waited for a slow range kept 100 frames alive, with the finished requests of another range.
- **Cause:** the bound on waiting requests counts their operations, which were slices of frames of up to 4 MiB. [Raft entries](slow-follower-with-many-ranges.md) had the same mistake.
- **Fix:** a node copies the operations of each request that it queues. The [backlog of reads](stale-reads-fill-the-queue.md) is now bounded in time too.
- **Cost:** one allocation and copy per request, not measured by itself.
- **Test:** `TestQueuedRequestsKeepNoFrameInMemory`.

Three nodes with `memory_mib` 512 and slow file reads were offered 30,000 transfers/s of `app` for 100 s on four vCPUs, twice the transfers and over ten times the reads that they served. Their peaks were 454 to 484 MiB, in one run.
Two lighter overloads had stayed below 512 MiB before this fix too, with the earlier ones for entries. The run on separate machines was not repeated.

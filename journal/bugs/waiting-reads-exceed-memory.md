# Waiting reads can exceed a node's memory

- **Found by:** reading the code, after a run with [slow rounds](slow-rounds-starve-repair.md) had shown 1,024 waiting requests on one range.
- **How it showed:** a range whose round did not end held 131 MB of reads, although a store allows 64 MiB. The only limit was 1,024 requests of up to 512 KiB for each range.
- **Cause:** a read stopped counting when it was confirmed or provisional, which is before it waits for its round.
- **Fix:** it counts until its round begins, or until it is redirected.
- **Test:** `TestReadsThatWaitForARoundAreBounded`. `TestRandomFaults` also requires that the count returns to zero.
- **Cost:** two atomic additions per request. A backlog of 64 MiB of reads then [refused writes too](waiting-reads-refuse-writes.md).

A node once reached 2.8 GB at a bound of 1,500 MiB, [under an overload with retries](../decisions/chaos.md). This fits that run, but it was not reproduced, so the cause is unproven.

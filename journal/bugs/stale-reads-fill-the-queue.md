# An overloaded range executed only stale reads

- **Found by:** the run of [three sites with too little memory](../measurements/three-sites-at-the-target.md), in which reads collapsed and did not recover. The cause was found by reading, by a model.
- **How it showed:** in simulated time, a range that can execute 2,000 reads a second was offered 3,000. After 15 s it answered none in time.
- **Cause:** a node kept each read until its turn, up to 48 MiB of them, and a router repeats a read after 750 ms. A longer backlog thus filled with repetitions, and with reads whose deadlines had passed.
- **Fix:** after a full round, a range refuses the reads that have waited for 500 ms. The router then sends only those that it still awaits. The same load now gets 19,968 of 20,000 possible answers.
  A request that has begun gets another 500 ms, because its refusal discards the answers that are under way.
- **Cost:** in an overload a read can be sent several times, and each refusal delays the range's other requests from that gateway by a few milliseconds.
- **Test:** `TestReadsKeepTheirRateInAnOverloadAndRecoverAfterIt`.

**Rejected on paper:** dropping a late read without an answer. The router's interval doubles to 3 s, so the range would idle during a burst that it could have served.

## On real processes

Three nodes with `memory_mib` 512, a gateway and `kalden bench --workload app` shared four vCPUs, and `strace` delayed each file read by 1 ms. **Each row is one run.**

| Transfers/s offered | Binary | Transfers/s | Reads/s | Elections |
|---|---|---|---|---|
| 2,000 for 50 s | Before | 1,791 | 1,406 | |
| | After | 1,955 | 1,541 | |
| 8,000 for 100 s | Before | 2,181 | 1,381 | 99 |
| | After | 4,762 | 2,503 | 44 |

Reads did not fall to zero here even before the fix, probably because one gateway's admission control limits them. The run on separate machines, which had six gateways, was not repeated.

Transfers still failed beside such reads: at 2 ms a read, each write waited 178 ms for the rounds of its range. [Detached pages](../decisions/detached-pages.md) ended that.

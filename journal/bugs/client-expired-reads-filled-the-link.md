# Repeated reads never finished on a slow link

**Found by** the independent test of the connectors, a model. At 2 Mbit/s, a caller repeated the failed ones of 600 statement pages. About 100 arrived in the first round, and none in the next 14.

**Cause.** The [send window](client-expired-calls-were-uploaded.md) counts only requests. The gateway had queued all results, and each round waited behind those of the expired rounds.

**Fix.** All three clients reopen a stream of reads once it has carried only such results for a second. The gateway then drops the rest, and the new stream takes calls only when the sockets' buffers have drained.
Results of items that were sent within that second do not count, so timeouts below the round trip end no stream. In one run each, the pages took 65 to 71 s; Java and TypeScript had a silence timeout of 3 s.

| Rejected without a run | Why |
|---|---|
| The gateway drops expired results | The buffers of a load balancer can hold several rounds. |
| A window for results | It grows on small reads, and then admits as many large ones. |

**Cost.** Every second round was still lost to the buffers, where a caller with 50 reads in flight takes 27 s.

**A regression.** At first Java and TypeScript cancelled their unary calls with the stream, so a long download might never have finished, as the independent test of the links, a model, read in the code. Those calls now continue.

**Tests.** `TestReadDoesNotWaitBehindTheResultsOfExpiredOnes`, for all three clients, and `TestOnlyAQueueOfExpiredResultsCountsAsLate`.

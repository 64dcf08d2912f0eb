# Balance reads waited behind statement pages

**Found by** the independent test of the connectors, a model. While a Java or TypeScript client read thousands of large pages, its reads of single balances timed out.

**Cause.** A gateway pauses a stream whose unfinished reads have large results, and these clients had one stream for all reads.

**Fix.** As in Go, reads of more than 128 rows have their own streams. In Java that was not enough, because the client's only thread decoded all waiting pages before anything else. It now requests four messages of a stream at a time.

**Cost.** One more connection to each gateway, from the first such read on.

**Test.** `TestSmallReadDoesNotWaitBehindALargeOne`.

# Balance reads waited behind statement pages

**Found by** the independent test of the connectors, a model. While a Java or TypeScript client read thousands of large pages, its reads of single balances timed out.

**Cause.** A gateway pauses a stream whose unfinished reads have large results, and these clients had one stream for all reads.

**Fix.** As in Go, reads of more than 128 rows have their own streams.

**Cost.** One more connection to each gateway, from the first such read on.

**Test.** `TestSmallReadDoesNotWaitBehindALargeOne`.

# Waiting statement pages held the other reads of their stream

**Found by** the independent test of overload, a model. With a lock in doubt on one account, and 400 of its pages a second, 346 of 400 balance reads of a healthy account timed out.

**Cause.** A gateway stops reading a stream at 64 MiB of estimated results. About 520 default pages that wait reach that.

**Fix.** If the backlog stays full for 0.5 s, although the client reads its responses and the stream has no bulk read, the gateway reads on. It refuses further pages and records as `UNAVAILABLE`, which clients retry, and starts the small reads.
Not counting the waiting pages was rejected, because they could all finish at once. A separate stream for default pages would have helped only these client libraries.

**Cost.** While such a backlog lasts, the stream's pages of healthy accounts compete with the waiting ones for what it frees.

**Test.** `TestWaitingPagesDoNotHoldTheSmallReadsOfTheirStream`.

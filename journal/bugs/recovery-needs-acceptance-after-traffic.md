# Traffic on other ranges made a range recovery report a possible loss

**Found by** the independent review of the core's fixes, a model.

**Symptom.** A request range was lost under load, and 150,000 transfers committed on other ranges before `range recover`. The unanswered attempts were marked as possibly acknowledged, and the command needed `--accept-loss`. Nothing was lost.

**Cause.** A gateway drops its oldest outcomes, and then covered no earlier attempt of that tail, although the complete tail has nearly all that it has dropped. Lookups did the same, through the log of the rows that it has read.

**Wrong fix.** Ignoring evictions for a complete tail. The gateway may have acknowledged an outcome whose evidence lock it then failed to resolve, and the loss would be silent.

**Fix.** The gateway waits for the tail's answer to each resolution of a commit, refusal or cancellation. Until then the outcome is in a map. After a failure it moves to a log of its own,
which also has the unanswered commits, and which successful traffic never fills. For an attempt whose lock a complete tail still has, only evictions from that log count.

**Why that is safe.** Take such an attempt, and a process that has run since before it.

| Who can have shown its outcome | Why the recovery knows |
|---|---|
| Its own gateway | The tail has acknowledged no resolution, because it is complete and still has the lock. So the outcome is in the map, is in the new log, or has raised that log's eviction timestamp. |
| A lookup of an unanswered commit | The sender lists the commit. Each gateway then has the row, or the highest final timestamp that it has looked up under the first 14 bits of the digest is at least the commit's. Other request ranges share such a prefix only at a boundary. |
| A lookup of an unanswered refusal or cancellation | Nobody lists those, so any dropped lookup of a later row counts, as before. |
| A read of an account | As before. A read of the record no longer counts if the tail is complete: it would have waited for the lock. |

An attempt in a lost tail, or without a lock, is judged as before.

**Test.** `TestTrafficBeforeARecoveryNeedsNoAcceptance` acknowledges an outcome that only the lost replicas have, and evicts it. It fails without the fix, and also with the wrong one.
`TestRecoveryAfterManyLookupsReportsOnlyCommitThatOneHasShown` does both for lookups.

**Cost.** One map entry for each transfer while its resolution is in flight, 128 KiB per gateway, and up to 8 MiB after failures.

On real processes under a mixed load, with 35 MB of later records, `b2af64e` asked for an acceptance. Five runs with the fix needed none, and kept every acknowledged outcome.

**The same with reads.** The times of reads shared 16,384 slots by hash, so after reads of that many other accounts an unanswered commit on a lost account range or tail counted as shown.
The slot of an account now follows from the start of its key, which is a hash too but separates the ranges, and records have slots by tail. Any fixed mapping is equally safe, because a slot keeps the highest time of all its keys.
`TestReadsOfOtherRangesBeforeARecoveryNeedNoAcceptance` shows it. It costs 160 KiB per gateway.

**The same with an unanswered refusal or cancellation.** A gateway does not know its digest, so it now reports the highest dropped lookup among the digest prefixes of the lost request ranges.
The two prefixes at the boundaries of each range are reported separately, because a neighbour's lookups would otherwise count for the whole range. With a lost cold range every lookup still counts.
`TestLookupsOfOtherRangesCountForNoUnlistedAttempt` shows it.

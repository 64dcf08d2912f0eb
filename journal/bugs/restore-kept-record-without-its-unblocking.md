# A restore kept a closing without the end of the block that it needed

**Found by** the independent test of the rules for blocked amounts, a model, by reading. A test of the restore then showed it.

**How it showed.** The backup lacked the outcome of an update that ended a block or a freeze. The restore omitted it, but kept the later closing, limit or hold, and did not name it. The account was closed for good with a blocked amount.

**Cause.** The verifier cannot enforce the [coordinator's rules](blocked-amount-with-overdraft.md), because earlier releases have signed records that break them.

**Fix.** If a restore omits any attempt, it applies those rules to the unsealed records, and names the first that breaks one. `--omit-transfers` omits it, and `--accept-broken-terms` keeps one of an earlier release.

**Cost.** Such a restore of an earlier release's backup can need the new flag.

**Test.** `TestRestoreNamesRecordThatNeedsAnOmittedChangeOfTerms`.

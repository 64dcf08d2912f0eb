# A range recovery misjudged what its survivor lacked

**Found by** the independent tests of recovery and of suspected bugs, both models.

**How it showed.** A second run of `range recover`, with the backup that the first had asked for, lost 10,100 signed records and exited 0; with a request range lost too, 1,503 of 3,000 keys paid twice.
After a frozen leader resumed, 8 of 100 keys paid twice, or 100 lost records went unlisted.

**Cause.** The survivor was measured after the force. Its state then included uncommitted entries, which a deposed leader appends with fresh timestamps, and on a repetition the closed
bound that the first replay had raised. A constant of 2 s was meant to cover the former.

**Fix.** The node measures one watermark on its applied entries, and the force stores it for good. It comes from rules of the protocol: an evidence range rejects new locks up to its closed
bound, and a request range up to its purged bound. Cold, journal and oracle survivors now drop their uncommitted entries too: by reading, a deposed cold leader would have hidden a missed period in the same way.

**Test.** `TestRecoveryIgnoresUncommittedEntriesInWatermark`, `TestRecoveryOfFullEvidenceRangeTakesBackupInSecondRun`, `TestRecoveryDropsUncommittedCoverageOfColdRange`.

**Cost.** A request range is replayed for a whole archive period. The force command has a new JSON field, which only the survivor applies.

Watermarks are multiples of 2^24, so a recovery that the previous release began is continued from timestamp 1 (`TestRecoveryDistrustsEstimateOfEarlierRelease`).

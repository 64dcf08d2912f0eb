# A genuine record of the first release could never verify

**Found by.** The review of the documents' promises, a model, from a remark in [evidence-log.md](../decisions/evidence-log.md#revocation).

**How it showed.** A record was signed, its key was revoked, the clocks jumped by 26 hours, and it committed. From then on no export verified, and no backup restored.

**Cause.** The first release checked only the transfer ID against its lease. The verifier later also bounded the commit timestamp, by 25 hours.

**No rule on those bytes can fix it.** The holder of a revoked key chooses the transfer ID, so its forgery has the same fields as this record.
`TestRecordOfARevokedKeyMustCommitSoon` requires the rejection of exactly such a log.

**Fix.** The root key can add the missing fact. `revoke-key --endorse-until` commits an endorsement, which lifts the bound for one key up to a past commit timestamp. It is a record, so
exports, backups and restores carry it. The verifier defers that one check to the end of the log, and names what an endorsement would have to cover.

**Tests.** `TestEndorsedRecordOfTheFirstReleaseVerifiesAfterAClockJump`, `TestEndorsementAdmitsNoOtherRecord`, `TestOnlyPastRecordsOfARevokedKeyAreEndorsed`.

**Cost.** A step for the holder of the root key, on a running cluster. An export that ends before the endorsement still fails: `TestKnownBugClockJumpInvalidatesARecordOfTheFirstRelease`. Earlier releases reject the record.

**Wrong guess.** The backup of a cluster that is gone was first thought beyond repair, since only a cluster commits records. But a restore has the root key, and builds the next
cluster's log. `restore --endorse-until` appends the endorsement above the old cluster's timestamps, at the cost of one more read of the log:
`TestRestoreEndorsesARecordOfTheFirstReleaseAfterAClockJump`.
Its first version repeated an endorsement that the log already had, and then refused its own log. The model that reviewed it found that (`TestRestoreDoesNotRepeatAnEndorsement`).

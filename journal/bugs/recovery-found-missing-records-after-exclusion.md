# A range recovery found missing records only after it had excluded the disks that have them

**Found by** the independent tests of lost ranges and of ranges without a survivor, both models. It was [known](recovery-refused-after-exclusion.md), and no fix had been tried.

**How it showed.** A tail's survivor lagged, and the gateway had restarted. The command excluded the lost disks, and then reported committed transfers without a record. A disk that could have been repaired was retired when it returned.
The same order held for a possible loss, and for the cancellations of storage format 1 in an archive without a survivor.

**Cause.** Only the replay compared the sources, and it needs the forced survivors.

**Fix.** If a gateway has forgotten answers, or the ledger has rows of format 1, the command asks for a preview. Each survivor tells the watermark that a force would give it,
and an evidence survivor lists its later attempts, including the prewrites in its unapplied entries. The gateway applies the replay's own rule of coverage to those watermarks, and reads the newest replica of each request range, which needs no leader, for
commits that the survivor lacks. The command then asks each gateway and the backup for those. A remaining one is refused and listed. So is an uncovered time that cannot be checked, with its reason. `--force-exclusion` continues.

| Rejected | Reason |
|---|---|
| Refuse whenever a gateway has restarted | Most such recoveries lose nothing, because the survivor is current or the backup has the rest. |
| Compare with the survivor's highest timestamp | A resumed leader appends fresh prewrites to an old log. |
| Read only the ranges that serve | Tried. After the loss of five of six voters it listed none of 9,000 missing records that the survivors showed. |
| Send each gateway's transfer IDs with the plan | Eight gateways exceed the size of a request. |

**A bug of this fix,** which the next independent test found: a restarted gateway that could not read the journal made a new cluster look like one of format 1, so the loss of its archive was refused needlessly.
The preview now takes the journal from its newest replica (`TestRestartedGatewayTakesNoNewClusterForFormat1`).

It also trusted the rows of a lagging request survivor, and so asked for a restore where the replay offers a loss. Such a commit now counts only if an account has it (`TestPreviewListsNoRecordThatTheReplayCanGiveUp`).

**Remains.** The replay's other checks, and a possible loss that only single attempts show: `TestKnownBugFailedCheckShowsOnlyAfterTheExclusion`. `--dry-run` prints the refusal but exits 0, because runbooks wait for its plan.

**Cost.** A second plan, if a gateway has restarted or evicted an outcome. For an uncovered time, one scan of the request table, and of the hot accounts if a record is missing. Each gateway copies its 40 MiB of outcomes once or twice more.
A runbook for a loss after a gateway's crash needs the new flag.

**Tests.** `TestMissingRecordsAreListedBeforeTheExclusion`, `TestMissingRecordOfArchivedRequestIsListedBeforeTheExclusion`, `TestRecordThatASourceHasCausesNoRefusal`, `TestPossibleLossIsRefusedBeforeTheExclusion`,
and the script `format-1-loss-precedes-exclusion`. Every simulated recovery also requires the replay to confirm the missing records of the preview.

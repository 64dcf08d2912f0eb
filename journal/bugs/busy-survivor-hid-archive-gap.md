# A busy survivor hid a gap of the archive from the plan

**Found by** `TestGapInArchiveWithoutHistoryIsRefusedBeforeAnyExclusion`, which failed in 27 of 75 runs.

**How it showed.** `range recover --dry-run` passed although the archive's survivor had a gap that only the unattached history could fill.

**Cause.** A replica omits its state from a survey while it runs a job, and the plan took the absent state for one without a gap.

**Failed attempt.** The first fix surveyed a cold survivor up to ten times, and then continued as if it had no gap. A review, by a model, noticed that.
A busy hot replica also still counted as one that had archived nothing, and a busy survivor of the journal skipped the checks of the backup.

**Fix.** The plan surveys each such replica up to 50 times, and then fails without a change. A start repeats that for a minute. Of a hot range it asks the replica with the highest commit index.
An earlier release never sends the state, which the node's answer shows.

**Cost.** A plan waits for an idle moment of those replicas. The force of a survivor has always needed one.

**Tests.** The same test, `TestBusyReplicaHidesNoGapInArchive` and `TestBusyJournalHidesNoAttachment`.

## Busy evidence replicas refused a plan

**Found by** a model, when `TestLostPartsOfOneHistoryFormOneEmptyReplica` failed under an unrelated change of the timing.

**How it showed.** The plan of an empty replica ended with "no replica of range 6 was idle; repeat the command".

**Cause.** The check for attached history used one survey, in which all replicas of a range can be running a job.

**Fix.** It repeats the survey, up to 50 times, until one replica has described its state. For a lost range that must be the survivor. A replica that stays busy still refuses the plan.

**Test.** `TestCreationOfEmptyReplicaWaitsForIdleReplicas`.

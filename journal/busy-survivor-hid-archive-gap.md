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

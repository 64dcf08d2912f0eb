# A range recovery in a restored cluster was refused after the exclusion

**Found by** the independent tests of the listed bugs and of lost ranges, both models.

**How it showed.** After a restore from a snapshot, two of three nodes failed before `restore-history`, or after it beside a survivor that had missed it. `--dry-run` had no objection.
The command excluded both stores, and then asked for `restore-history`, which cannot write to an incomplete range. Only a further restore remained.

**Cause.** A seeded request range has no purged bound, so its watermark was 0, and the replay scanned the evidence table from the first record. It also prefetched 64 bundles, of which a restore stores only the last before its snapshot.

**Fix.** Every replica got the effects of all outcomes up to the snapshot from the restore itself, so no survivor can lack one. The recovery raises the watermarks to the snapshot, and scans from there.
The records of the later bundles that started earlier are read one by one, so the root hashes are still checked. The credit account of a hold may be proven by the snapshot instead of its opening.
The first version still failed on real processes, because it read an account at the watermark, which needs its last earlier entry. The check now starts at the account's next version.

A cold range that lacks a period still needs its history, because each entry continues the previous one. Replicas now describe their periods in the survey, and that case is refused before any exclusion.
A node of the previous release describes none, so during an upgrade that refusal can still be late.

**A cold survivor that has missed `restore-history`** was still refused, also if the evidence table had all records. The replay now derives its entries from the first record on, at the cost of one scan of the whole table.
The range's reads of that time stay unavailable until `restore-history` is repeated (`TestArchiveRegainsPeriodsWithoutItsOwnHistory`). If the evidence lacks the history too, only a backup has those records, and the supply of them was not built.

**An uncommitted cursor** made that refusal late again, in one seed of `TestRecoveryFromSurvivorWithoutHistory`. The survey describes a hot survivor's applied state, and the force then committed an entry that moved its pass beyond what the cold survivor had.
The early check now assumes that such a survivor completes its pass. That also refuses some recoveries that would have succeeded, but before any exclusion. A pass whose first step is uncommitted is still missed.

**Rejected.** Refusing every such recovery early is simpler, but forces a restore for the weeks in which the history is attached. Letting `restore-history` write to incomplete ranges needs the old backup, which may be deleted by then.

**Remains.** Deciding an unanswered commit of [some imports](recovery-after-import-needs-history.md), or one whose entries the archive has lost, reads older rows, and is refused late if they are missing.

**Tests.** `TestRestoredClusterRecoversWithoutItsHistory`, `TestRestoredClusterRecoversFromSurvivorThatMissedTheHistory`, `TestRestoredClusterChecksAccountsWithoutTheirHistory`, `TestRestoredClusterRegainsArchivedPeriods`, `TestGapInArchiveWithoutHistoryIsRefusedBeforeAnyExclusion`.

# One damaged old snapshot made all history unreachable

**Found by** the independent tests of snapshots and of other testers' leads, both models.

**How it showed.** A bit flipped in an older snapshot. `restore --from-snapshot` does not read that file, and succeeded. `restore-history` then failed, and no writer repairs a restored backup.
A damaged hash tile or catalog did the same, although every record was intact.

**Cause.** `restore-history` needed every file that the records determine.

**Fix.** An interval that cannot read a snapshot marks that boundary as lost, and the next pass replays the intervals on both sides as one. Ranges already accepted overlapping intervals.
Each shard that owns a part of a joined interval attaches all of it, so the shards need not agree on the damage. After any other failure to read the log, the hash tiles are computed
from the records once, and checked against the checkpoint. The catalog is no longer read, because the cluster has the hashes of the snapshots.

The independent test of this fix, a model, then forged an older entry of the catalog, which the restore stored in the cluster. An entry that is out of order, or that its snapshot or the log contradicts, now counts as lost too.

**Rejected.** A refusal by the restore would have to read all snapshots first, and would not help against later damage.

**Test.** `TestHistoryIsAttachedDespiteDamagedDerivedFiles` and `TestHistoryIsAttachedDespiteForgedEntriesOfTheCatalog`.

**Cost.** None without damage. A joined interval needs the temporary space of both. A damaged record is reported only after the other intervals and one more read of the log.

# A second range recovery damaged the sealed log

**Found by** the independent test of open leads, a model.

**How it showed.** The survivor of a second recovery had got its replica during the first, and had stopped before that one's replay. Sealing then
stopped without an error. After one gateway's restart, the feed repeated 1,160 transfers, and reads of the log crashed each gateway with an index out of range.

**Cause.** An append names only the version of the head that it continues. A recovery added 2^32 to the *survivor's* version, which lacked the first
recovery's step, so the versions of the lost history recurred. A gateway ordered heads by version and kept its own. When the restarted gateway had
counted up to that version, the other one appended from its old head, and the bundles in between were stored twice.

**Fix.**

- The recovery raises the versions to a value that follows from the range's epoch, which each force raises by 1,024 (`raiseJournalVersions`). No version recurs, so it proves the position again.
- The sealer orders heads by their timestamps, compares the stored content, and extends only a head that the journal has. If the journal went back without a
  recovery, as after a wrong `trust-disks`, each round fails with that reason.
- Reads compare the journal's item count with the tree. Sealing is deterministic, so surplus items are duplicates: a gateway locates them once, from the newest item backwards,
  and skips them. A log that the previous release has damaged is thus read correctly. Any other mismatch is an error.

**Rejected.** An item count in the append, or a timestamp in the reset step, changes how a replicated operation applies, and so needs a new cluster version. The bug would stay open during the upgrade.
A random number of steps only makes a collision unlikely.

**Cost.** A recovery of the journal takes about nine more writes, each followed by a read of the range's heads.

**Tests.** `TestSecondRecoveryRepeatsNoVersionOfTheJournal`, `TestSealerNeverAppendsToHeadOfLostHistory`, `TestLogIsReadFromJournalWithMisplacedItems`.

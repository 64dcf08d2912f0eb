# A resolver rolled back a commit whose request row the archive had lost

**Found by** the developer of the [required coverage](archive-replica-missed-the-repair.md), a model.

**How it showed.** In a simulation, a committed transfer still had locks when b2df62df deleted its archived request row. A resolver rolled them back, so one account kept its entry alone.

**Cause.** For an attempt below the purged bound, resolvers and gateways took the absent row of one cold replica for a rollback, whatever the state of the repair.
Waiting would not have been enough: `check_evidence` skipped an attempt whose record was still locked.

**Fix.** Until the repair is complete, such a rollback needs the proof that a new key needs, so a key index must lack the key. A node's resolver follows the repair's status, and names its required coverage.
It needs no proof for an attempt that started after the repair, and accepts an unverified index while it knows of no repair.
`check_evidence` searches the accounts and the cell of each locked record without a row, and restores the row if one has its commit. A silent range fails that search.

**Cost.** A lock that has outlasted an archive pass blocks its accounts and sealing while the gateways wait for the index check. If an index has its key's prefix and no archived key explains that, or no replica has an index, it does so until its row is restored or the repair is complete.

**What remains.**

| Case | Why |
|---|---|
| No other lock was resolved | Only the deleted row had the outcome and its timestamp. Keeping the locks would stop sealing forever, so the whole attempt is rolled back after the repair. |
| The indexes lack the key too | Ignoring them would stop sealing for the whole repair after any rolled-back attempt of that age. |
| Another archived key has its prefix | No index can prove such a key new, so its locks [stopped sealing](resolver-refused-proof-of-gateways.md). |
| The key has a second outcome | Its row looks like that of an ordinary retry. |
| An opening whose record is locked | The account's row names no attempt, so a concurrent attempt would get a second record. |

**Test.** `TestResolverCompletesACommitThatTheArchiveHasLost`, `TestResolverRollsBackBeforeTheArchiveRepairIfAKeyIndexLacksTheKey`, and the expected failure `TestKnownBugCommitThatOnlyALostRequestRowHadIsRolledBack`.

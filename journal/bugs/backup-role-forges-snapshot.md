# The role `backup` forged a snapshot

**Found by.** The independent test of the listed bugs, a model.

**How it showed.** With the writer's credential, or that of a rehearsal, and write access, a snapshot lost its request keys and unfroze an account. After `restore --from-snapshot` an old key paid again, and the frozen, empty account paid 1,000,000.

**Cause.** A gateway signs any catalog, and the state root covers only IDs, currencies, balances and entries.

**Fix.** A restore, and `backup verify --from-snapshot`, compute each snapshot up to the selected one from the log. The older ones count too, because the history is replayed from them. `backup verify --json` lists the hashes
that it has confirmed, and `--verified-snapshots` skips those. The operator keeps that report, as a checkpoint, so it needs no key, and a daily run computes only one day.

**Rejected.** A cluster ID in the catalog's signature stops only the rehearsal's variant. Terms, holds, reversals and key runs in the state root need a new format of the log, and help no existing backup.
A second signing key for the verifier is one more secret to distribute, and says no more than the report.

**Cost.** With 1.1 million records before the snapshot, three alternating runs on four shared vCPUs: `restore --from-snapshot` took 3.2 to 3.4 s before, and takes 3.2 to 3.7 s with a report.
Without one it takes 19.6 to 23.3 s, which is more than a restore from the log (12.7 s, one run), and grows with the history. No format changed.

**Test.** `TestRestoreRefusesASignedSnapshotThatTheLogDoesNotYield`, `TestOnlyUnverifiedSnapshotsAreComputedFromTheLog`.

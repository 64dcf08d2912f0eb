# A range recovery released a log that it had not checked

**Found by** the independent test of suspected bugs, a model.

**How it showed.** The reversal of a lost transfer was applied, an account existed without a record, and the journal had sealed a record that the tail lacked. Each recovery exited 0, and exports or restores failed afterwards.

**Cause.** Only request rows and visible entries were compared with the evidence table.

**Fix.** Before any decision is stored, the records must reproduce every known checkpoint. Each hidden version, cell, opening, archived commit and sealed transfer ID needs its record, and each new record those that it depends on.

**Test.** `TestRecoveryRefusesToForkCheckpointOfGateway`, `TestRecoveryListsAccountChangesWithoutRecord`, `TestRecoveryListsLostTransferThatSuppliedRecordReverses`.

**Cost.** One more pass over the replayed interval, and a scan of the hot account ranges. Nodes have a new read, so all must run this release.

**Rejected.** Running `verify` and the audit before the release shares even less code, but makes every recovery read the whole ledger.

**A gap in the first fix,** found by the independent review, a model. A refused run had stored a gateway's records, and what refuted them was only in that gateway's memory. After its restart, an accepted loss left
a false state root or an import with a gap. The journal now stores the gateway's head and the lost commits that it has read, before its records, and a state root needs a checkpoint of its cutoff
(`TestRecoveryRemembersLostCommitThatRestartedGatewayHadRead`, `TestRecoveryRefusesStateRootOfUnverifiedTime`).

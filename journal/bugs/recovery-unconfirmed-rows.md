# A range recovery believed uncommitted request rows, and decided each attempt alone

**Found by** the independent test of suspected bugs, a model.

**How it showed.** An attempt that had been rolled back committed at its old timestamp, and forked the signed log. A cancellation that had timed out replaced a transfer with a receipt. Captures applied in half, imports had gaps,
and one commit that nobody was told of blocked the recovery.

**Cause.** A row in the survivor's uncommitted entries counted unless an account contradicted it, and lagging accounts contradict nothing. Cells and chains were not consulted, and each decision was stored at once.

**Fix.** A row above the watermark confirms nothing. Four rules decide all attempts, per request key and per chain, before any is stored ([protocol](../../docs/operations/range-recovery.md#protocol)).

**Test.** `TestRecoveryKeepsRollbackOfCommitThatOnlySurvivorHas`, `TestRecoveryPrefersCommitToCancellationThatOnlySurvivorHas`, `TestRecoveryRollsBackUnansweredCommitWithoutRecord`,
`TestRecoveryCompletesHoldWhoseCellHasCommitted`, `TestRecoveryCommitsPrefixOfImport`, `TestRecoveryLeavesImportsRepeatable`, `TestRecoveryConfirmsCommitByArchivedRow`.

**Cost.** An imported transfer whose commit timestamp is lost, but whose successor has committed, gets a new one just below the successor's.

**A bug in the first fix.** It distrusted every row above the watermark, but an old lock keeps that below rows that are already archived. Such a commit was rolled back in the hot range only, and
after the release the resolvers committed its record from the archive, without its postings. 2 of the first 70 seeds of `TestLostRangesRecoverUnderFaults` showed wrong balances. The archive now confirms a row, and the
replay checks each rollback as a resolver would.

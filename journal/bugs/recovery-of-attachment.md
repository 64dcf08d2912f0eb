# The recovery of the journal forgot the attached backup

**Found by** the independent test of suspected bugs, a model.

**How it showed.** A receipt was released beside a stopped backup, and the newest checkpoint went from 104 records back to 4.

**Cause.** The attachment is in no other table, so the survivor's stayed.

**Fix.** Each gateway remembers the newest attachment that it has read, which precedes any use. If one has restarted, the backup's manifest restores it, and no checkpoint is served until that backup confirms a new one.
With neither, the operator must state that none is attached.

**Test.** `TestRecoveryOfJournalKeepsAttachment`.

**Cost.** Checkpoints and receipts can wait for the backup's next round, and cosigned ones for the witnesses' next. The attachment has a new JSON field.

## A detached backup was attached again

**Found by** the independent test of the operator's tools, a model.

**How it showed.** The backup was moved while the journal's survivor was down, and the gateway restarted. A recovery without `--backup` exited 0. Receipts then waited for the first backup, and the second was marked as detached.

**Cause.** Any attachment of the survivor counted as the current one, so only a survivor without one made the command ask.

**Fix.** If a gateway has restarted, the command always needs the attached backup or `--without-backup`, and asks before the exclusion.
That flag keeps the survivor's attachment, because an operator whose backup is merely unreachable would otherwise release receipts that no backup has.
The command then warns, and names the remedy. A backup that has another ID and is no newer than the survivor's attachment settles nothing.

**Tests.** `TestRecoveryAsksForBackupThatMayHaveReplacedTheSurvivorsAttachment`, `TestRecoveryAsksForBackupIfSurvivorHasAnAttachment`, `TestRecoveryWithoutBackupReportsTheAttachmentThatItKeeps`.

**Cost.** Such a recovery needs one of the two flags, also if the attachment has not changed.

## Open: `--without-backup` keeps a detached backup

**Found by** the independent test of the tails' recovery, a model.

**How it shows.** A backup is detached while the journal's survivor is down, and the gateway restarts. After a recovery with `--without-backup`, new receipts wait for that backup until `kalden backup detach --lost`.
The command warns of that. It also happens if `--backup` is that backup, and its manifest says that it is detached.

**Failed attempt.** The recovery ended the attachment if `--backup` had its ID and a manifest without `is_attached`. That manifest is no proof that none is attached:

- A detachment clears the field without a new attestation, and so does a writer that finds itself in a stale clone of the attached backup.
- The backup may have been attached again since, if this is a copy, or another one may have been. No gateway remembers either.

With an unavailable successor, the attempt left no attachment, so the cluster could release receipts that a restore of that successor lacks. Waiting receipts do less harm.

**Tests.** `TestKnownBugRecoveryKeepsADetachedBackup` passed with the attempt, and `TestRecoveryWithDetachedBackupKeepsAnAttachment` failed.

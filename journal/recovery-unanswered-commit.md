# A range recovery ignored a commit that only the resolvers had finished

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** A call ended `UNKNOWN`, and its transfer was then read in a statement. A recovery dropped it without a finding. If it was sealed, every run was refused, although the gateway had the record.

**Cause.** The gateway stopped asking for the outcome after 5 s. The recovery discarded an unanswered commit that no survivor confirmed, and knew nothing of reads.

**Fix.** The gateway asks for ten minutes, and remembers when it last read each account and cell. An unanswered commit is decided like any other attempt. It is part of the loss if a read may have shown it,
and committed if a checkpoint needs it.

**Test.** `TestRecoveryOfUnansweredCommitThatLostReplicasFinished`.

**Cost.** 384 KiB per gateway, and one checksum per read. Without the journal, the recovery tries the checkpoints with none and with all of such commits. If only some are sealed, it refuses.

**Wrong guess.** The first fix called this case impossible to detect. It is only impossible to decide.

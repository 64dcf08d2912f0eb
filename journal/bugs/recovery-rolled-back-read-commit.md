# A range recovery rolled back an unanswered commit that a read had shown

**Found by** `TestLostRangesRecoverUnderFaults`, once other changes had shifted its schedule.

**How it showed.** A commit's answer was lost, the resolvers finished it, and six reads showed it 70 ms before the disks were lost. The recovery listed it as a possible loss, and after the acceptance rolled it back, although a gateway had its record.

**Cause.** A gateway remembered when it had read an account, but not what it had seen. Without a later record that needed the commit, the default was a rollback.

**Fix.** It also keeps a hash of the account's state. The search for assumed commits treats that as one more constraint, and drops those constraints if no choice fits them.

**Test.** `TestRecoveryKeepsUnansweredCommitThatReadHasShown`, and the case `read` of `TestRecoveryOfUnansweredCommitThatLostReplicasFinished`, which had expected the rollback.

**Cost.** 256 KiB per gateway, and one checksum and four multiplications per account that is read.

**Limit.** It stays a listed loss. If only a statement or an audit has shown the commit, or another account has taken the slot, it is still rolled back.

**Rejected.** Committing every such attempt would contradict the reads that have shown its rollback.

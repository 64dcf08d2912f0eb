# A witness that cosigned a rehearsal refused the real log

**Found by.** A model that listed the limits which the documents stated.

**How it showed.** `witness run` submitted the checkpoints of a cluster from `restore --allow-fork`, and its status asked the operator to give the
witnesses that cluster's key.

**Cause.** A rehearsal has the root key, and thus the origin, of the real log, and did not know that it was one.

**Fix.** The restore marks the head of the log. Such a cluster gives `witness run` a checkpoint only with `--allow-fork`.

**Test.** `TestRehearsalIsSubmittedToWitnessesOnlyWithAllowFork`.

**Cost.** A fork that replaces the original needs the flag. Forks of earlier releases have no mark.

**Wrong guess.** A backup and a plain restore of the rehearsal lost the mark. The manifest now keeps it (`TestRestoreOfARehearsalIsARehearsal`). The model
that reviewed the fix found that.

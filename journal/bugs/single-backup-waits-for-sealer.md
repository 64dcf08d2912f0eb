# `backup run --once` stored nothing beside a lost request range

**Found by.** The independent backup test, a model.

**How it showed.** It exited with 1, and stored 0 of 42,895 acknowledged transfers.

**Cause.** It waited for a checkpoint that could not be sealed, and one round never notices a stall.

**Fix.** It runs ordinary rounds until the recovery point has passed the timestamp of the first.

**Test.** `TestSingleRunStoresUnsealedTransfersAndDatesTheUndecidedOnes`.

**Cost.** A few more writes of the manifest.

**Wrong guess.** The first fix exited with 0 beside undecided attempts, which may have been acknowledged. It now stores the rest and fails. The model that
reviewed the fix found that.

# A range recovery silently rolled back a commit that a refusal had shown

**Found by** the independent test that records calls, a model.

**How it showed.** A freeze or a debit ended `UNKNOWN`, and a later transfer was refused because of it. The recovery rolled it back and reported no loss, so the refusal's reason had never held.

**Cause.** A gateway remembers its reads of accounts. A refusal that a prewrite proves needs no read.

**Fix.** A refusal counts as a read of all its accounts, and so does the check of an account's terms before a commit. The operator must then accept the loss.

**Cost.** One uncontended mutex per account of a refusal.

**Test.** `TestRecoveryReportsLossOfCommitThatARefusalHasShown`.

# An import missed a net amount whose postings had another order

**Found by** the independent test of imports and audits, a model.

**How it showed.** A payment of 100 and a fee of 5 was posted again from a file that had it as a fee of 6 and a payment of 99, with the same `external_id`.

**Cause.** The hash of a net amount covered the counterparties in the order of the postings.

**Fix.** It sorts them. The command computes this hash in each run, and stores it nowhere.

**Cost.** One sort for each account of a transfer.

**Test.** `TestHashOfANetAmountIgnoresTheOrderOfPostings`.

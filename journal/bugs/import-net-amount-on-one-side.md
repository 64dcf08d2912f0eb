# An import missed a copy whose net amount matched on one side only

**Found by** the independent test of money movements, a model.

**How it showed.** A purchase of two items and a fee was imported as one transfer. Another file had the sum of the items as one row, with the same `external_id`, and was posted if the shop had the longer statement.

**Cause.** The scan of the shorter statement found the transfer, but kept only that account's amounts. The payer's net amount included the fee.

**Fix.** It keeps the amounts of all accounts of the transfer, once for each transfer.

**Cost.** Twice the memory for each possible copy.

**Test.** `TestImportComparesTheNetAmountOfBothAccounts`.

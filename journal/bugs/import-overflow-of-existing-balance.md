# An import found an overflow only after it had written

**Found by** the independent client test, a model.

**How it showed.** A second file took a balance above 2^63 - 1. `--dry-run` passed, and the import committed the rows before that one.

**Cause.** The check covered the file's own sums, without the ledger's balance.

**Fix.** It adds the highest and the lowest sum of the new rows to that balance.

**Test.** `TestImportRefusesAnOverflowOfAnExistingBalance`.

# Transfers with rounded IDs became one

**Found by** the independent client test, a model.

**How it showed.** A spreadsheet had saved three IDs as `2.01903E+13`. Entries of +50,000, -50,000 and +700 on one date became one of +700, with exit status 0. `NULL` had the same effect.

**Cause.** Consecutive rows with any equal `id` were one transfer.

**Fix.** They are refused if that `id` is in scientific notation, or a usual placeholder for no value.

Two later testers, both models, each found placeholders that the list lacked; it cannot be complete.

**Test.** `TestRoundedOrMissingIDJoinsNoRows`.

**What remained.** `0`, and a number whose last digits were replaced by zeros, are also valid IDs. Rows are therefore now [joined only with a flag](../decisions/import-repeated-ids.md).

# A row above the header was dropped

**Found by** the independent connector test, a model, as a lead.

**Symptom.** A row before the header was skipped silently, and the title `Currency;EUR` was taken for the header.

**Cause.** The header was the first line with the column `currency`, and anything before it was a title.

**Fix.** A header needs a second known column. A title with the accounts and the currency of a row is refused, and so is one with the column `debit_account_id`.

**Test.** `TestFaultNamesItsLineAndCause`, `TestSavedFormsGiveTheSameRecords`.

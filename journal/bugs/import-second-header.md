# An import read a second header as an account

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** Two concatenated exports had their columns in different orders. The import opened the account `owner_id` in the currency `CURRENCY`, and swapped the IDs and owners of the second export.

**Cause.** Only an identical header was recognized, and any other was a row.

**Fix.** A line that could be the file's header, but differs from it, ends the checks with an error.

**Cost.** A row with one field `currency` and another that names a column needs JSON Lines.

**Test.** `TestImportStoresNoRoundedIDAndNoSecondHeader`.

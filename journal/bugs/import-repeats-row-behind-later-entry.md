# A cumulative file repeated another file's row behind a later entry

**Found by** the independent client test, a model.

**How it showed.** Three files with dates without a time were imported under their own `--import-id`. The first then got a row of the second appended, and posted it again with exit status 0.

**Cause.** The check compared the new rows only with each account's last entry. Any later entry of the same time hid the copy.

**Fix.** It lists all entries of that time. Each committed row of the file accounts for one equal entry, and a new row that equals one of the others is refused.
At first it listed only those since the import began, so a cumulative file under a new ID still repeated a file whose rows had one date. Equal rows that are no copies now need `--allow-equal-rows`.
Reading each entry's record to learn its import would have taken one call per entry.

**Test.** `TestImportPostsNoRowOfAnotherFileAgain`.

**Cost.** An import under `--import-id` reads the entries that share the time of an account's first new row, 1,000 per call, and keeps about 80 bytes for each.
A row with several postings is refused if it equals another file's row on one account.

# A JSON line's amount was posted once for each element of its postings

**Found by** the independent client test, a model.

**How it showed.** A line with `amount` 1250 and two elements of `postings` that had only IDs credited 2,500, with exit status 0.

**Cause.** Every element inherits the members of its line. `--ignore-columns postings` was not honoured either.

**Fix.** An amount beside several postings is refused, because it could be their sum. Honouring `--ignore-columns postings` was undone: a review by another model showed that a line with only that list then opened an account.

**Test.** A case of the refused files in `importer/file_test.go`.

**Cost.** A file that relied on one amount for all postings must repeat it.

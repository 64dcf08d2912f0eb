# A cumulative file posted a day twice

**Found by** the independent connector test, a model.

**Symptom.** After day 1 and day 2, a file with days 1 to 3 gave a balance of 320,107 for 160,107, with exit status 0.

**Cause.** The file had the identity of day 1. The checks against the entries of other files applied only to accounts of which the import had committed nothing.

**Fix.** They apply to the first uncommitted row of each account. If the last entry has that time, the request digest in its record shows whether it belongs to this import. A resumed import reads the file once more. A second test, also a model, found that any `--import-id` still skipped the check; refusing every entry from after the first commit of that import then kept an interrupted one from resuming, as a third found. Such an entry is now refused only if a new row equals it.

**Test.** `TestImportPostsNoRowOfAnotherFileAgain`.

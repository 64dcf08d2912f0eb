# A rerun with another time zone posted rows twice

**Found by** the independent connector test, a model, as a lead.

**Symptom.** The same file with another `--time-zone` or `--date-order` was posted again if its times moved later.

**Cause.** The identity of an import is a hash of its first transfer, with the parsed time.

**Fix.** Before a new import, the command asks the ledger for the identities that any other offset or date order gives, up to 210 lookups. Hashing the unparsed time was rejected: imports of earlier releases could not resume.

**Test.** `TestImportPostsNoRowOfAnotherFileAgain`.

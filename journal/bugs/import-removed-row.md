# A rerun accepted a file without its last committed row

**Found by** the independent connector test, a model.

**Symptom.** Exit status 0, with a balance of 1,000,200 where the file gave 300.

**Cause.** Only the positions that the file had were compared.

**Fix.** The command also looks up the position after the last.

**Test.** `TestImportPostsNoRowOfAnotherFileAgain`.

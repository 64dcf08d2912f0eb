# `backup verify` did not read the hash tiles on S3

**Found by.** The independent backup test, a model.

**How it showed.** Without one hash tile, `backup verify` exited with 0 and `restore --parallel` failed.

**Cause.** The download computed the tiles from the records.

**Fix.** `backup verify` compares each computed tile with the stored one.

**Test.** `TestVerifyChecksTheHashTilesOfARemoteBackup`.

**Cost.** Twice the reads in `backup verify` on S3.

**Rejected, and what remains.** A restore on one machine still computes them: refusing would lose a ledger whose records are all intact.

# A restored import had gaps

**Found by.** The independent backup test, a model.

**How it showed.** After several failures during an import, the restore had transfer 12,288 but not 185 earlier ones, and the rerun failed.

**Cause.** Each unsealed attempt was decided alone. The commits of a chain reach the evidence and the accounts in any order.

**Fix.** The manifest has the digests of undecided imports. A restore names the first transfer after a gap, and is refused until `--omit-transfers`
lists it, which omits the rest of its segment. The import then posts them again.

**Test.** `TestRestoredImportHasNoGap`, `TestUndecidedImportIsReportedWithItsDigest`.

**Cost.** A field in `ScanUnsealedResponse`. A digest does not name the preceding segment, so the segments of a concurrent import can be refused too.

**Rejected, and what remains.** The missing transfers are known to have committed, but not when. Invented commit timestamps would contradict those
that the lost range has stored.

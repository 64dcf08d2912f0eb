# A live copy of a backup of format 1 was restored

**Found by.** The independent test of the listed bugs, a model.

**How it showed.** A copy that was made beside the writer, without file times, was restored with an equally old `--checkpoint`. A transfer with a receipt was `NOT_FOUND`.

**Cause.** Format 1 names no location, and `hasTimesOfOriginal` guessed from file times.

**Fix.** Every backup of format 1 needs `--moved`, and the guess is deleted.

**Rejected.** A stricter comparison of birth times refuses a fresh copy, but not one that is refreshed in place.

**Cost.** One flag, for a backup that only the first release has written.

**Test.** `TestOldCopyOfFormat1IsRefusedDespiteAnOldCheckpoint`, `TestBackupOfFormat1NeedsMoved`.

# A copy of the operator directory could not revoke a credential

**Found by.** The independent test of the operator's procedures, a model.

**How it showed.** With only `operator`, which the manual says to back up, `credential revoke`, `certificate renew` and `rotate-ca` failed with "no such file or directory".

**Cause.** They write into the directories of the processes, which only `init` created.

**Fix.** `Layout.Update` creates the missing ones. They then hold only the changed files.

**Cost.** None.

**Test.** `TestOperatorDirectoryAloneRevokesAndRenews`.

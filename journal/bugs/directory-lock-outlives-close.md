# A directory's lock outlived its release

**Found by.** CI, in one run.

**How it showed.** A test repeated `RestoreNode` after it had returned, and got "another restore is running".

**Cause.** `flock` belongs to the open file, and closing releases it only with the last descriptor. Other tests start processes, and a child has a
copy from its fork until its exec. That run was not traced; a duplicated descriptor gives the same error.

**Fix.** `Lock.Close` unlocks first.

**Test.** `TestLockIsReleasedWhileAnotherDescriptorSharesIt`.

**Cost.** `AcquireLock` returns a type that embeds the file.

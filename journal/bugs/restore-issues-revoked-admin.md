# A restore issued a revoked `admin` credential again

**Found by.** An independent test, a model, as a lead from reading the code.

**How it showed.** After `credential revoke admin`, the restored directory had a new credential `admin` with every role, and the retired identity was in use again.

**Cause.** `createInitialCredentials` added it whenever no grant had that name.

**Fix.** It adds it only if there are no identities at all, as for `kalden init` and a backup of format 1. `kalden credential create` needs only the directory, so nobody is locked out.

**Cost.** None.

**Test.** `TestRestoreDoesNotIssueARevokedAdminCredential`.

# A failed `init add` could not be repeated

**Found by** the independent durability test, a model.

**Symptom.** After a full disk, adding a decommissioned node's name again failed with "belongs to another process".

**Cause.** The command returned the name to service before it wrote the files, and only a decommissioned name may be reused.

**Fix.** It writes the files first. If the undrain then fails, the error names the command that completes it.

**Test.** `TestEachChangeOfMembersIsOneCommandAndOneCopy`.

**Cost.** None.

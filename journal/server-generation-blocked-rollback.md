# A replaced node could not run the previous release

**Found by** the independent review of the fixes for returning servers, a model.

**Symptom.** After `init replace` during an upgrade, the previous binary refused the field `server_generation`.

**Cause.** The fix for replaced servers wrote that field whatever the cluster ran.

**Fix.** The generation does not rise while a process has an earlier wire version.

**Test.** `TestReplacementHasNoServerGenerationBesideAnEarlierRelease`.

**Cost.** A server that is replaced before the upgrade has ended must stay off.

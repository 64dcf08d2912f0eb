# A replaced node could not run the previous release

**Found by** the independent review of the fixes for returning servers, a model.

**Symptom.** After `init replace` during an upgrade, the previous binary refused the field `server_generation`.

**Cause.** The fix for replaced servers wrote that field into the configuration and the topology, whatever the cluster ran.

**Fix.** The value is in `server-generation.json`, in the node's directory and in the operator's.

**Failed attempt.** The generation did not rise while a process had an earlier wire version. That left [such servers unprotected](server-replaced-during-upgrade.md),
and `--unchecked`, which cannot ask, still wrote the field.

**Test.** `TestReplacementHasAServerGenerationOutsideTheFilesOfAnEarlierRelease`.

**Cost.** One more file in the directory of a replaced node.

# `backup verify` refused a backup that a restore accepted

**Found by.** The independent test of suspected bugs, a model.

**How it showed.** While sealing was stopped, the key of the last checkpoint was revoked. `backup verify` said NOT VERIFIED.

**Cause.** The checkpoint that is derived for the recovery point kept the old key, and its tree had the revocation. A restore replaced the key, and so
did not check the stored one at all.

**Fix.** Both check the key of the stored checkpoint, against that checkpoint's own tree.

**Test.** `TestKeyOfTheStoredCheckpointIsCheckedAgainstItsOwnTree`.

**Cost.** None.

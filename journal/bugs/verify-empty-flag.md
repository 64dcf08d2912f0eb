# An empty flag disabled a verification

**Found by** the independent connector test, a model, as a lead.

**Symptom.** `kalden verify --witness-policy "" --checkpoint ""`, as from unset variables, printed VERIFIED.

**Cause.** An empty path meant an absent flag, also in `backup verify` and `restore`.

**Fix.** Every command refuses an empty value of these flags.

**Test.** `TestEmptyFlagDoesNotDisableItsCheck`.

# An empty or repeated flag widened a command

**Found by** the independent code review and the test of access control, both models.

**Symptom.** `trial-balance --date ""` printed the present totals, and `audit --key ""` trusted the cluster's own key. `verify` checked only the last of two `--checkpoint` flags.

**Cause.** pflag stores the last value, and commands take an empty string for an absent flag. Only two flags were on a list that refused it.

**Fix.** `checkArguments` checks the command line of every command, without a list. A repetition with the same value is harmless, and stays allowed.

The independent test of this fix, a model, found two faults. The check also refused the empty word that shell completion passes.
And an unset variable without quotes made the next flag the value, so `--import-id $UNSET --dry-run` imported. A separate value that names a flag is now refused.

**Test.** `TestEveryFlagRefusesEmptyAndConflictingValues`, `TestFlagIsNotTheValueOfAnother` and `TestShellCompletionTakesEmptyAndPartialWords`.

# An empty or repeated flag widened a command

**Found by** the independent code review and the test of access control, both models.

**Symptom.** `trial-balance --date ""` printed the present totals, and `audit --key ""` trusted the cluster's own key. `verify` checked only the last of two `--checkpoint` flags.

**Cause.** pflag stores the last value, and commands take an empty string for an absent flag. Only two flags were on a list that refused it.

**Fix.** `checkArguments` checks the command line of every command, without a list. A repetition with the same value is harmless, and stays allowed.

**Test.** `TestEveryFlagRefusesEmptyAndConflictingValues`.

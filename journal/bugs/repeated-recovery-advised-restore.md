# A repeated range recovery advised a restore of an intact ledger

**Found by** the independent test of repeated keys, a model, on real processes.

**How it showed.** After an interruption, the repeated `range recover` failed with "request range 4 differs from the evidence table; restore a backup". The ranges served, and the audit passed.

**Cause.** The release of the first command was still waiting on its gateway, and completed the range during the second replay. The verification then counted the rows of new transfers.

**Fix.** Before a replay returns a refusal or reports a loss, it describes its ranges again. If one is complete or has another epoch, it asks to repeat the command instead.

**Cost.** One call per range after a replay that has not completed.

**Test.** `TestReleaseDuringRepeatedReplayAdvisesNoRestore`.

# `kalden bench` posted to the bank's ledger

**Found by** the independent test of the manual, a model.

**Symptom.** In a shell with `KALDEN_CLUSTER`, the command that the manual labels "on a temporary local cluster" posted 10 billion EUR to that ledger, for good.

**Cause.** `bench` shared `addClusterFlag` with the client commands, whose default is the variable.

**Fix.** `bench` has its own `--cluster` without a default, as `chaos` has. A script that relied on the variable now measures a local cluster, and says so in its first line.

**Test.** `TestOperatorCommandsPayNothingByAccident`.

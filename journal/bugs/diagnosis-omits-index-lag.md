# The diagnosis called a cluster healthy while searches failed

**Found by** the independent test of the console, a model. After `kalden search rebuild`, the index was 154 s behind and a trial balance failed, but no problem was listed.

**Cause.** The diagnosis never read the index's lag.

**Fix.** It warns from 30 s on, like `KaldenIndexLagHigh`.

**Test.** The case `index` of `TestDiagnosisOfEachFailure`.

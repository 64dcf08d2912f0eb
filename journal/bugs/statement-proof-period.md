# A proof had other entries than its statement

**Found by** the models that listed the promises, as a contradiction between two documents.

**Symptom.** `kalden statement --proof` listed imported entries on the day of their import, and the plain statement on their original days.

**Cause.** The command passed booking times to an API that takes commit times.

**Fix.** The command converts each bound with the bisection of the plain statement. The proof states the converted bounds: to prove the dates themselves, it would have to disclose the neighbouring entries.

**Test.** `TestCommitPeriodHasTheEntriesOfTheStatement`, `TestStatementProofsAcrossARestore`.

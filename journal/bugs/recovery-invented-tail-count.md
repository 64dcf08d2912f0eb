# A range recovery continued with more tails than had ranges

**Found by** the independent test of the tails' recovery, a model.

**How it showed.** A cluster had two tails and used one. The oracle's survivor lagged, the gateway crashed, and the oracle and the unused tail were lost.
The cluster continued with 3 or 5 tails on its two ranges. Nothing was lost, and the audit passed.

**Cause.** If only unused tails are lost, the recovery assumes a missed increase, with the count up to 256 that explains the most of the newest rows.
A count fits the last transfer IDs by chance, and it stayed in effect for new transfers.

**Fix.** That count now applies only up to the recovered oracle's limit, so every earlier timestamp selects the same tail as before.
A further change, above the limit, uses the tails up to the first lost one.

**Failed attempt.** A bound on the inferred count itself refused a recovery that had succeeded: after a missed increase to three tails, the survivor
has also missed the split of the third, and only that count puts all records in the lost range.

**Test.** `TestRecoveryContinuesWithFirstLostTail`.

**Cost.** One of the 1,024 changes. A higher count that was really missed is not continued either, until the load or the operator sets it again.

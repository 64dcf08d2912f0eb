# Imports before the year 1426 were not ordered

**Found by** the independent transaction test, a model.

**How it showed.** An import dated 0001 committed after one dated 1019.

**Cause.** An account stores original times as seconds from 1425, and all earlier ones as 1.

**Fix.** A new transfer with an earlier time is invalid, and `kalden import` finds it before it writes. The stored values have no room below 1, and such dates are typing errors or zero values.

**Test.** `TestOriginalTimeIsBoundedByTheLedgerClock`.

**Cost.** Such transfers are no longer accepted. Committed ones replay.

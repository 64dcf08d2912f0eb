# A refusal stored a reason of lower precedence

**Found by** the independent transaction and history tests, both models.

**How it showed.** About 1 in 3,000 transfers from a contended account to a frozen one that was being updated was refused as `INSUFFICIENT_FUNDS`. Random runs also showed that reason in place of `ACCOUNT_NOT_FOUND` and `IMPORT_OUT_OF_ORDER`.

**Cause.** The answer of a wait for admission began the refusal while the snapshot that explains another rejected account was still being read. And no snapshot shows that an import is out of order, yet a lower reason from it was stored.

**Fix.** That answer no longer refuses before the snapshot. With an unexplained rejection of an import, lower reasons lead to a retry, whose prewrite checks the order. An overflow is still stored, because only a snapshot explains it and a retry would never end.

**Test.** `TestRefusalWaitsForTheReasonBehindAnUpdate`.

**Cost.** One more attempt for an underfunded import that meets a lock.

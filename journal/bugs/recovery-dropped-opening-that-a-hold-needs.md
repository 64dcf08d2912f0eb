# A range recovery dropped the opening of a hold's credit account

**Found by** the independent test that records calls, a model.

**How it showed.** An opening ended `UNKNOWN`, and a hold in favour of that account committed. With a complete tail, the recovery rolled the opening back, and no verification or restore accepted the log again.
With a lost tail it was refused, although a gateway had supplied the opening.

**Cause.** A hold writes nothing to its credit account, so the search for needed commits saw no dependency. The check that knew it ran only if an evidence range was lost.

**Fix.** A hold has an event that requires its credit account, so the opening is assumed. Whichever ranges are lost, the check of the log now refuses a record that needs an attempt which the plan rolls back:
an opening, a certificate, a state secret, or the predecessor of a hold or a reversal.

**Cost.** If no source has the commit timestamp of that attempt, the operator must restore a backup, where the log became invalid before.

**Tests.** `TestRecoveryKeepsOpeningThatAHoldNeeds`, `TestRecoveryOffersNoLossOfOpeningThatAHoldNeeds`.

# A range recovery assumed a second void of one hold

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** An unanswered void had been rolled back, and another key had voided the hold. A later record needed funds, so the recovery assumed the first void too. That freed the funds of another hold, and the audit failed for good.

**Cause.** The search for assumed commits modelled only accounts, and the check of the log only that each predecessor exists.

**Fix.** The search skips a commit that would continue a hold, or reverse a transfer, as another record does. The check of the log refuses such a pair, whichever rule has decided it.

**Test.** `TestRecoveryAssumesNoSecondReleaseOfHold`. With only the check it is refused.

**Wrong guess.** A record can have two successors: a capture its reversal, and the next change of its hold.

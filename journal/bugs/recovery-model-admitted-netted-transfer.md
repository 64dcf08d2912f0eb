# A range recovery failed for a reopening that a netted transfer needed

**Found by** the independent test that records calls, a model.

**How it showed.** The reopening of a frozen account ended `UNKNOWN`, and a transfer passed money through that account. The recovery rolled the reopening back, stored that, and then failed in every run.

**Cause.** The search for needed commits had its own copy of the rules of an account, which admitted any amount of 0 on a frozen one.

**Fix.** It uses `Modifiers.IsFrozenBy`. A comparison with the account range showed three more omitted refusals, which it now has: a closed account, an overflow, and a release of more than is held.

**Test.** `TestRecoveryKeepsReopeningThatANettedTransferNeeds`.

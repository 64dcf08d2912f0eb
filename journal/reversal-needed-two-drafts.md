# A contended reversal needed time for two drafts

**Found by** the developer of the [renewal of claims](claim-expired-during-long-draft.md), a model.

**How it showed.** A transfer had 300 partial reversals, and four clients continued. A reversal through a gateway 130 ms away ended `NOT_ATTEMPTED` after 5 s, although one draft takes half of that. No answer was wrong.

**Cause.** A call claimed its record only after a conflict, so its first draft was always wasted.

**Fix.** A reversal that is 50 ms old and has found four earlier ones claims the transfer during its first draft. On a slow link its search has then seen no absent cell yet, so its result is still current at the prewrite.
A claim by every slow draft was rejected: in an overload each capture would then add one to the leader's table.

**Cost.** One more read for such a reversal, and another for the release.

**Test.** `TestContendedReversalNeedsTimeForOnlyOneDraft`.

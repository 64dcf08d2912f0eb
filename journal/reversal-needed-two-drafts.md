# A contended reversal needed time for two drafts

**Found by** the developer of the [renewal of claims](claim-expired-during-long-draft.md), a model.

**How it showed.** A transfer had 300 partial reversals, and four clients continued. A reversal through a gateway 130 ms away ended `NOT_ATTEMPTED` after 5 s, although one draft takes half of that. No answer was wrong.

**Cause.** A call claimed its record only after a conflict, so its first draft was always wasted.

**Fix.** A reversal that is 50 ms old and has found four earlier ones claims the transfer during its first draft. On a slow link its search has then seen no absent cell yet, so its result is still current at the prewrite.
A claim by every slow draft was rejected: in an overload each capture would then add one to the leader's table.

The first version kept that claim until the deadline. The independent test of slow links, a model, showed that a draft which could never end then failed nearer reversals with a shorter deadline.
A call now gives up its claim once the reads that it must still make cannot fit its deadline.

**Cost.** One more read for such a reversal, and another for the release. The other reversals of that transfer wait for the whole slow draft, or for up to about half the deadline of one that cannot end.

**Tests.** `TestContendedReversalNeedsTimeForOnlyOneDraft` and `TestReversalThatCannotEndInTimeGivesUpItsClaim`.

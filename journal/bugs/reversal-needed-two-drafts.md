# A contended reversal needs time for two drafts

**Found by** the developer of the [renewal of claims](claim-expired-during-long-draft.md), a model.

**How it showed.** A transfer had 300 partial reversals, and four clients continued. A reversal through a gateway 130 ms away ended `NOT_ATTEMPTED` after 5 s, although one draft takes half of that. No answer was wrong.

**Cause.** A call claimed its record only after a conflict, so its first draft was always wasted.

**Not fixed.** Two attempts were withdrawn, because each let one distant caller fail the calls of healthy gateways.

| Attempt | Result |
|---|---|
| A reversal that is 50 ms old and has found four earlier ones claims the transfer during its first draft. | The slow call committed. The independent test of slow links, a model, showed that a draft which could never end failed 3 of 26 nearer reversals with a deadline of 2 s. |
| It also gives up the claim once its remaining reads cannot fit its deadline. | The independent test of the last fixes, a model, showed the same with a slow draft that does fit. |

A claim by every slow draft was rejected: in an overload each capture would then add one to the leader's table.

**Test.** `TestKnownBugContendedReversalNeedsTimeForTwoDrafts` is an expected failure.

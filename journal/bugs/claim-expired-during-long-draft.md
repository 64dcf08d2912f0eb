# A claim expired during a long draft

**Found by** the independent test of uploads and claims, a model. It is a gap in the [claims](partial-captures-starve-void.md).

**How it showed.** A transfer had 300 partial reversals, and four clients continued. Six of six reversals through a gateway that was 60 ms farther away ended `NOT_ATTEMPTED`. No answer was wrong.

**Cause.** That draft takes about 2 log₂ n sequential reads, which was longer than the 1 s for which a claim lasts.

**Fix.** A call renews its claim every 250 ms while it drafts. It does not while it commits, so a call that waits for an account delays the others by 1 s at most.

**Cost.** The other changes of that record wait for the whole slow draft. A call claims only after a conflict, so its deadline must allow two drafts.

**Tests.** `TestReversalKeepsItsClaimDuringALongDraft`. `TestKnownBugContendedReversalNeedsTimeForTwoDrafts` is an expected failure; a claim during a long first draft was not tried.

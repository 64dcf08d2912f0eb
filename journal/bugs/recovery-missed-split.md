# Two ranges served one key after a range recovery

**Found by** the independent test of suspected bugs, a model, as a suspicion. A simulation then showed it.

**How it showed.** The survivor had missed a split, and the right side had moved to other nodes. Those answered the first survey, and missed the second. The survivor kept the whole span, and the key had two leaders.

**Cause.** The plan learns of a range from the directory only if that lacks a quorum in the first survey, and otherwise from the second survey. The rule against two silent nodes counted only those of the step's first survey,
and only while placement was down. It also ended once placement had been forced, although a lagging survivor of placement lacks the same split.

**Fix.** The rule counts the nodes that miss the survey on which the plan rests. If two do, and one of them has answered just before, both surveys are repeated. If placement has failed at any time during the step, the plan is refused.
A range with a majority has two replicas, so with at most one silent node the survey has it. With the same silent nodes in both surveys it has no quorum in the first, so the directory supplies it.

**Test.** `TestSurvivorKeepsNoKeysOfRangeThatMissesSurvey`.

**Cost.** A further survey of about a second.

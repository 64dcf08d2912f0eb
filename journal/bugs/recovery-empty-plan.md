# `range recover --dry-run` denied a loss while no survivor ran

**Found by** the independent outage test, a model.

**How it showed.** With every range down, it printed that no range had lost its majority.

**Cause.** An empty survey and an unavailable directory counted as an empty plan.

**Fix.** That is now an error that lists the silent nodes. Surveys are also sent five times, so that a lost frame makes no node count as down,
and they reach each node that has answered before, although the exclusion has dropped its routes.

**Test.** `TestRecoveryPlanFailsWhileNoSurvivorAnswers`.

**Cost.** None.

# Traffic on other ranges makes a range recovery report a possible loss (open)

**Found by** the independent review of the core's fixes, a model.

**Symptom.** A request range was lost under load, and 150,000 transfers committed on other ranges before `range recover`. The unanswered attempts were marked as possibly acknowledged, and the command needed `--accept-loss`. Nothing was lost.

**Cause.** A gateway drops its oldest outcomes, and then covers no earlier attempt of that tail, although the complete tail has all that it has dropped.

**Fix.** None has been tried. Ignoring evictions for a complete tail is wrong: the gateway may have acknowledged an outcome whose evidence lock it then failed to resolve, and the loss would be silent.
A fix must keep those outcomes, and the unanswered commits, in a log of their own, and account for the resolutions in flight. Commits, refusals and cancellations all ignore the result of that resolution today.

**Test.** The expected failure `TestKnownBugTrafficBeforeARecoveryNeedsAnAcceptance`. Its control is `TestRecoveryNeedsNoAcceptanceAfterLittleTraffic`.

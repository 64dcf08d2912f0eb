# An import reported a refusal for a transfer that had committed

**Found by** the independent history test, a model, by reading.

**How it showed.** In a simulation, the slower of two overlapping import calls was refused for a transfer that the other had committed.

**Cause.** An import stores no refusal, so it never learnt that a resolver had taken its primary, after which the other call's commits caused the reason.

**Fix.** The release of the primary is awaited, and a final request row replaces the refusal.

**Test.** `TestChainReportsNoRefusalOfARequestThatAnotherCallCommitted`.

**Cost.** A round trip before an import reports a refusal.

# A range without a route never counted as unavailable

**Found by** reading, a model.

**How it showed.** In a unit test: after the exclusion of its stores had dropped a range's route, the router reported that range as available for good. For the oracle's range, calls then wait until their deadline, and `/readyz` does not name the oracle.

**Cause.** `Router.IsUnavailable` measured only the silence of a cached route.

**Fix.** A key whose route has been sought for as long is unavailable too. Other keys of its gap are not: their ranges may answer.

**Test.** `TestRangeWhoseRouteIsExcludedIsUnavailable`.

# Cancelled admin reads ran until their deadline

**Found by** the independent outage test, a model.

**Symptom.** While placement was down, 215,000 cancelled calls with a deadline of an hour took a gateway to 1.35 GiB.

**Cause.** A cancellation released the call's memory reservation, but the router frees an operation only at its deadline.

**Fix.** Calls to placement and bulk reads run in attempts of doubling length, as other reads do, and make no further attempt once the caller has left.
Admin calls repeat single operations, which are idempotent. Repeating a whole call could split a range twice.

**Test.** `TestPlacementTaskEndsSoonAfterItsCallerHasLeft`, `TestBulkTaskEndsSoonAfterItsCallerHasLeft`.

**Cost.** A bulk page that needs over 5 s starts again, with twice the time.

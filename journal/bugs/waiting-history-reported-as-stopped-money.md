# Waiting history was reported as stopped money

**Found by** the independent test of replication and placement, a model. After a power cut with one dead server, all transfers committed and only history ranges waited.
`kalden status` said `PARTLY_MOVING`, claimed that transfers fail, offered `accept-data-loss`, and omitted the decommissioning.

**Cause.** Placement judged a quorum by the liveness of its stores, so it took a waiting range for available. The gateway added the count of the waits,
which name no range, and had to assume that a range outside placement's lists is hot.

**Fix.** Each node reports the start keys of its waiting replicas to placement, which counts and lists a range that has no quorum without them.
The gateway then ignores the count of the waits: it trails by up to a second, and includes replicas whose range has a leader. While a recovering node
of an earlier release omits the field, the gateway keeps the old, cautious count. If only history waits, the diagnosis is a warning that names the decommissioning.

**Rejected.** A class in each wait changes the binary frame of the counter observers, which needs a cluster version. A survey of the waiting nodes at each
status call would not have helped [the scheduler](waiting-ranges-starve-other-repairs.md).

**Cost.** A report grows by one key per waiting replica, and placement looks each key up in every scheduler run. Neither was measured.

**Tests.** `TestWaitingRangeIsUnavailableAndHasItsClass`, `TestPlacementCountsWaitingHistory`, and the case `waiting history` of `TestDiagnosisOfEachFailure`.

# Waiting ranges starved the repair of others

**Found by** the independent test of replication and placement, a model. One node died while another rebooted, so their shared ranges waited. Eight of the dead node's nine
other ranges, which had a leader, were not repaired within 50 s.

**Cause.** The scheduler planned moves for the waiting ranges, because most of their stores were live. Each move held one of the receiver's
`moves_per_node` until its timeout, and was then planned again in the same order.

**Fix.** Placement [knows the waiting ranges](waiting-history-reported-as-stopped-money.md), and `moveRange` skips them for every rule.

**Rejected.** A backoff per failed range costs 6 s of a receiver's capacity for each range, which is an hour for a thousand, and delays a range that has just resumed.

**Test.** `TestWaitingRangesTakeNoCapacityForRepairs`.

# Status failed in an outage at a large timeout scale

**Found by** the independent outage test, a model.

**Symptom.** At `timeout_scale` 21 and without the oracle's majority, `status` timed out, and `/metrics` lacked `kalden_cluster_oracle_up`.

**Cause.** The two queries for waiting ranges each waited 300 ms times the scale, whatever the deadline.

**Fix.** Each gets at most half of the remaining time.

**Test.** `TestStatusOfAnOutageMeetsItsDeadline`.

**Cost.** None.

# `kalden audit` passed without having read the search index

**Found by** the independent test of the manual, a model.

**Symptom.** After `search rebuild` under load, the audit printed `NOT CHECKED`, and exited 0 with `consistent: true`.

**Cause.** Any error on the first page of the index, other than damage, only set a field of the report. A test asserted that pass.

**Fix.** It is a problem of the report, unless `--allow-unchecked-index` waives it or the cluster version has no index. The count of an attached history is treated alike.
The audit that ends `range recover` waives the index, which a recovery can make the gateways build again: exit status 1 there would tell the operator to repeat a recovery that has succeeded.

A replica whose node is down is still only counted in the report. The audit promises to compare the replicas that answer, and must work during a repair.

**Test.** `TestSearchesAndTheirAudit`, whose assertion of the pass is inverted, and `TestUncheckedHistoryFailsUnlessItIsAllowed`.

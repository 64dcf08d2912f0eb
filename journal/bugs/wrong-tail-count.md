# A gateway with a wrong tail count hid transfers and misplaced cancellations

**Found by** the independent outage test, a model.

**How it showed.** A gateway whose `evidence_tail_count` had been edited failed `/readyz`, but answered 404 for 50 of 60 reads of committed transfers, and accepted cancellations. The backup lacked those, and 15 of 20 cancelled keys paid after a restore.

**Cause.** The comparison with the count in the log's head gated only signing. Reads and cancellations need no signature, and computed the evidence key with the wrong count.

**Fix.** A report of missing evidence, a scan of the tails, a cancellation and the supply of records to a range recovery first verify the count against the head, and otherwise fail with `UNAVAILABLE`. A gateway that has seen no head reads it for that call, so there is no window after a start. The first version verified before every read, and missed the recovery; a review by another model found both. A row that is found needs no check.

**Test.** `TestGatewayWithWrongTailCountNeitherReadsEvidenceNorCancels`, `TestOnlyMissingEvidenceNeedsAVerifiedTailCount`, `TestSupplyNeedsAVerifiedTailCount`.

**Cost.** A gateway that starts while the journal range is down can neither report a record as missing nor cancel a key until the range returns. It could not sign in that state either.

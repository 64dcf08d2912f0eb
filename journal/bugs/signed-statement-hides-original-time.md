# A statement from the signed log dated an imported payment at its import

**Found by** the independent test of the manual, a model.

**Symptom.** `kalden verify DIR --account ID` showed a payment of 2019 with only the time of the import.

**Cause.** `StatementEntry` lacked the record's `original_time`, and its `external_id`.

**Fix.** It has both, in the table and in JSON.

**Test.** `TestStatementHasTheOriginalTimeAndTheExternalID`.

# A call was `NOT_ATTEMPTED` although its refusal had consumed the key

**Found by** the independent client test, a model.

**How it showed.** 22 of 1.7 million calls under faults answered `NOT_ATTEMPTED`, and their keys were refused.

**Cause.** A refusal whose answer was lost was treated like a write that was never sent, since neither moves money.

**Fix.** It ends `UNKNOWN`, like an unanswered commit.

**Test.** `TestUnansweredRefusalIsUnknown`.

**Cost.** None.

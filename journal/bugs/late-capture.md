# A capture or void succeeded after the hold's deadline

**Found by** a reading of the documents by a model: the API promised a refusal, and the page on holds admitted 100 ms.

**How it showed.** A capture that started 1 ms after `expire_time` committed.

**Cause.** The deadline was compared with a prefetched start timestamp, which can precede the call by 100 ms.

**Fix.** The call also compares it with a fresh timestamp, which it requests while it reads the hold's record. A margin would have refused timely calls, and a fresh start timestamp would have added a round trip.

**Test.** `TestCallThatStartsJustAfterTheDeadlineIsRefused`.

**Cost.** One more oracle timestamp per capture or void, concurrent with a read that the call already made.

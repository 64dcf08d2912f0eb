# Several waiting methods took the whole limit of unary calls

**Found by** the independent test of uploads, a model, as a lead from the code.

**Cause.** [Each method took 8/9 of the free permits](client-waiting-calls-blocked-other-methods.md), so four that waited left none for a fifth.

**Fix.** Sixteen more permits go only to methods without a call in flight. They fit below the gateway's 1,024 calls on a connection.

**Cost.** In Go, one method has 889 instead of 904 concurrent calls. Beside four methods that fill the limit, a further one makes one call at a time.

**Test.** `TestSeveralWaitingMethodsLeaveRoomForAnother`, for all three clients.

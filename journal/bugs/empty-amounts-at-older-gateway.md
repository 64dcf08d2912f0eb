# A new client refunded a whole transfer for empty amounts at an older gateway

**Found by** the independent test of the clients' fixes, a model. During an upgrade, a reversal with `amounts=[]` was `INVALID` at a new gateway, and a whole refund at an old one.

**Cause.** On a stream without `accepts_all_remaining`, the three clients sent it with the same bytes as a whole reversal.

**Fix.** On such a stream they send `amounts=[0]`, which the gateway refuses. A refusal before the choice of a stream was rejected, because a new gateway must still replay the key of such a request.

**Cost.** At an older gateway, such a request is `INVALID` even if its key has committed, and the message names `amounts=[0]` or an unknown field. With `all_remaining`, the key replays at either gateway.

**Test.** `TestEmptyAmountsAreNoWholeReversalAtAnOlderGateway`.

# Transfers failed on a link that was a little too slow

**Found by** an independent test of [an earlier fix](client-stays-on-degraded-link.md), a model. The Go client's oldest calls expired on the slow link to one gateway before it moved them.

**Cause.** The client kept sending until it could justify cancelling the whole stream.

**Fix.** A stream whose results lag by a second gets no new calls until its latest message is answered. That cancels nothing, so a wrong guess is cheap. The [send window](client-expired-calls-were-uploaded.md) bounds what that second can add.
The window alone failed, because framing is a fifth of a small message and hid the backlog. Resuming at the first late result failed too: the queue had not drained.

**Cost.** The calls on that link still take up to 3.5 s in the test. Calls that wait a second for a slow range also divert new ones to another gateway of the same rank.

**Test.** `TestLinkJustBelowItsLoadFailsNoTransfer`.

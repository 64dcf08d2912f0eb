# A busy client stayed at a failed gateway behind nginx

**Found by** the independent client test, a model.

**How it showed.** Behind nginx that ends TLS, all 776 transfers of a client ended `UNKNOWN` while their gateway was paused, if the client also opened accounts.
And one transfer with a deadline of 30 s kept all others at a gateway without links to the nodes for that long.

**Cause.** Any byte on the connection counted as progress of each stream, although it came from the other gateway. A stream to an unready gateway ended only without calls in flight.

**Fix.** A stream without a whole message for the longest timeout of its calls ends once one of its calls has expired, or if it has not opened. An unready one ends after `Timeout`, and its calls are repeated.

**Tests.** `TestHungStreamIsReopenedBesideOtherCalls` and `TestLongCallKeepsAnUnreadyStreamOnlyForTimeout`.

**A regression.** The first version waited only for `Timeout`. The fix's independent test, a model, showed that an expired read then restarted a slow download with a longer deadline
without end (`TestExpiredCallDoesNotRestartOneWithALongerTimeout`). The first test had required such a restart, and now uses default deadlines.
The next tester, a model, showed that the timeout of a finished unary call still counted while others overlapped (`TestFinishedUnaryCallNoLongerRaisesTheLongestTimeout`).

The first calls failed until [a later fix](client-first-calls-failed-behind-proxy.md). gRPC does not tell which stream a partial message belongs to, so a shorter limit would
cancel large responses on a slow link again. So would deducting the bytes of finished calls, because heartbeats can wait behind those in the socket's buffer.

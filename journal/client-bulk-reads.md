# Small reads waited behind large ones in the Go client

**Found by** the independent client test, a model.

**Symptom.** With 1,000 `ReadBalances` of 10,000 accounts pending, half of the `GetAccount` calls timed out.

**Cause.** Both shared one stream, which the gateway pauses while its unfinished reads are large.

**Fix.** Reads of over 128 accounts or entries have their own streams, as bulk transfers do. They first opened on demand, and then waited if unary calls had taken all 1,024 streams of the connection.

**Test.** `TestReadDoesNotWaitBehindALargeOne`.

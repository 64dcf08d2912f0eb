# A log cursor beyond a restored log was no mismatch

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** After a restore that had lost records, a consumer's cursor got a plain range error instead of `logreader.ErrMismatch`, until the log outgrew it.

**Cause and fix.** `ReadPages` treated it as a caller's mistake. It now reports a mismatch, as the incremental audit does. An older export looks the same, so the message names both causes.

**Test.** `TestCursorOfAnotherLogIsRefused`.

# Stream items and query parameters skipped documented checks

**Found by** the independent client test, a model, mostly by reading.

**How it showed.** `page_size=025` was accepted, an unknown field of a stream item was ignored, and its `timeout_ms` could exceed 24 h.

**Cause.** Those checks covered only bodies, paths and the requests inside items.

**Fix.** The same checks apply to query parameters and to items.

**Test.** `TestStreamItemsGetTheChecksOfUnaryCalls`, `TestAPI/HTTP_bad_input`.

**Cost.** One check per stream item.

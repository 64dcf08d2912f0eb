# Large statement pages ended read streams and exhausted a gateway's memory

**Found by** the independent client test, a model.

**How it showed.** Ten default pages of a payroll account ended a read stream with messages of up to 7.7 MB. Unread pages over HTTP/2 took a gateway to 2.1 GiB, with 278 MiB reserved.

**Cause.** An entry was estimated at 1,280 bytes, but its counterparties can take 8.4 KB, and each of its strings kept the whole record in memory. Nothing compared the estimate with the result.

**Fix.** A finished read reserves what exceeds its estimate, or fails with 429: a stream item by the size of its records, a unary call by that of its response and, for JSON, the encoding. Streams fill messages by those sizes. Entries copy their strings. Reserving the worst case, 1.5 MiB a page, would have admitted 200 ordinary pages at a time.

**Test.** `TestUnreadJSONPagesAreReservedByTheirSize`, `TestAPI/large_statement_pages`.

**Cost.** Measuring each unary read's response, and an allocation per string of an entry.

# Lookups evicted a gateway's only copy of records

**Found by** the independent review of the recovery's fixes, a model. The fix of [silent sources](recovery-silent-sources.md) had caused it, so no release had it.

**How it showed.** After 720,000 lookups during an outage of the tail, its recovery lacked 100 of 100 records.

**Cause.** Rows that the gateway had only read shared the memory of its records.

**Fix.** They have 8 MiB of their own.

**Test.** `TestLookupsEvictNoRecord`.

**Cost.** That memory.

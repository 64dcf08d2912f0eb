# An import could not resume at 500 kbit/s

**Found by** the independent client test, a model.

**How it showed.** A second file with thousands of rows of one date per account failed in its checks after an interruption.

**Cause.** Eight pages of 1,000 entries, and then their transfers, were in flight at any speed. Responses that came too late still used the link, so the retries were late too.

**Fix.** Both statement scans share one reader. Pages start at 32 entries, double while a page and its transfers take under 0.5 s, and shrink above 1 s or after a timeout. Eight are in flight.

**Cost.** Five more round trips until pages are full.

**Test.** `TestSecondFileResumesOnASlowLink`, which models a shared link and allows no timeout.

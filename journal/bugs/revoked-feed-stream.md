# A revoked credential received later records

**Found by** the independent client test, a model.

**How it showed.** A feed stream delivered a transfer that was posted after its credential's other calls got 401.

**Cause.** The credential was checked before a wait of up to 2 s for records.

**Fix.** It is checked again after the page is read.

**Test.** `TestAPI/waiting_feed_streams`.

**Cost.** None.

# A net amount beyond 64 bits hid a refusal's reason of higher precedence

**Found by** the independent transaction test, by reading, a model.

**How it showed.** Two postings of 2^63 - 1 euros to a dollar account were refused with `BALANCE_OVERFLOW` instead of `CURRENCY_MISMATCH`.

**Cause.** The marker of the overflow replaced the currency, and the prewrite took it as proof.

**Fix.** The marker precedes the currency, and a snapshot decides the reason.

**Test.** `TestNetOverflowHidesNoReasonOfHigherPrecedence`.

**Cost.** One more read for such a refusal.

# `--amounts 1,000` refunded one cent

**Found by** the independent test of the manual, a model.

**Symptom.** For a transfer of two postings, the value was read as the list 1 and 000.

**Cause.** `parseAmount` accepted leading zeros, which the numeric flags and the API refuse.

**Fix.** It refuses them too. `1,500` is still the list 1 and 500 if the transfer has two postings: it has the form of `100,200`, which programs send, so refusing it would fail them depending on the amounts.

**Test.** `TestAmountWithALeadingZeroIsRefused`.

# An import posted the sum of earlier rows again

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** One export had rows of 100 and 200 with one `external_id`, and another had one row of 300. Both posted, unless the first were joined and had no other counterparty.

**Cause.** The rule for external IDs compared amounts. Each earlier fix had added one more way to sum them.

**Fix.** Between exports and between files, the rule ignores the amount. Within one export, rows with different amounts remain parts of one payment.
The independent test of the fixes, a model, then repeated a joined payment without its clearing account, so the rule also pairs each net payer with each net payee.
That was quadratic: another such test measured 876 MiB for 500 batches of 128 postings. A limit of one payer or one payee then missed a currency exchange, as a third test showed. It now applies unless there are over eight of both.
Comparing one account alone would cover rows that are not joined too. It was rejected, because every file would then read the whole statement of the bank's own account.

**Cost.** A later file that repeats an `external_id` between the same two accounts, in the same direction, needs `--allow-repeated-external-ids` also for another amount. Four test cases had such a row: two now expect the refusal, and two use another ID.

**Tests.** `TestExternalIDRevealsACopyInTheFile`, `TestImportFindsAnExternalIDBehindAClearingAccount` and `TestImportRefusesTheExternalIDOfAnEarlierFile`.

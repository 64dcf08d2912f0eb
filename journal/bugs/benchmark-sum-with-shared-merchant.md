# A run at 550,000 transfers/s failed the zero sum

**Found by** the benchmark's own verification, and listed by the review of the journal, a model.

**How it showed.** The balances of a `uniform` run did not sum to zero. A `peak` run with a shared merchant had preceded it.

**Cause.** The benchmark's, not the ledger's: the second run reused the accounts that had paid the merchant, and left the merchant out of its sum. With the parent of `a188259`, three nodes,
1,000 accounts and 1,500 transfers/s, the same two runs gave a sum of -10,000,800,644. The merchant had exactly 10,000,800,644, and `kalden audit` passed with a total of 0.

**Fix.** `a188259` gave a benchmark with a shared merchant accounts of its own. Both runs and the audit then pass.

**Test.** `TestAccountsOfASharedMerchantAreNotReusedWithoutIt`.
